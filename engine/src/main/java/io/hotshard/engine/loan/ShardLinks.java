package io.hotshard.engine.loan;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.PeerNetwork;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** A leader's links to other shards. It paces their frames, so that many messages share a packet. */
final class ShardLinks {
    private static final long MIN_FLUSH_INTERVAL_NS = 500_000;

    private final int localShardId;
    private final long localTerm;
    private final Directory directory;
    private final PeerNetwork network;
    private final CommitPipeline pipeline;
    private final Int2ObjectHashMap<ShardLink> linksByShardId = new Int2ObjectHashMap<>();
    private final List<ShardLink> unflushedLinks = new ArrayList<>();
    private long nextFlushNs;

    ShardLinks(int localShardId, long localTerm, Directory directory, PeerNetwork network, CommitPipeline pipeline) {
        this.localShardId = localShardId;
        this.localTerm = localTerm;
        this.directory = directory;
        this.network = network;
        this.pipeline = pipeline;
    }

    int getLocalShardId() {
        return localShardId;
    }

    long getLocalTerm() {
        return localTerm;
    }

    Directory getDirectory() {
        return directory;
    }

    PeerNetwork getNetwork() {
        return network;
    }

    ShardLink getLink(int shardId) {
        ShardLink link = linksByShardId.get(shardId);
        if (link == null) {
            link = new ShardLink(this, shardId);
            linksByShardId.put(shardId, link);
        }
        return link;
    }

    /** Sends message once the open batch has committed. Batches are already paced, so it then waits no longer. */
    void sendAfterCommit(ShardLink link, LoanMessage message) {
        pipeline.runAfterCommit(() -> {
            link.sendMessage(message);
            nextFlushNs = 0;
        });
    }

    void scheduleFlush(ShardLink link) {
        unflushedLinks.add(link);
    }

    /** Flushes if that is due, and returns when it next is. */
    long flushLinks(long nowNs) {
        if (unflushedLinks.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNs < nextFlushNs) {
            return nextFlushNs;
        }
        unflushedLinks.forEach(ShardLink::flushFrame);
        unflushedLinks.clear();
        nextFlushNs = nowNs + MIN_FLUSH_INTERVAL_NS;
        return Long.MAX_VALUE;
    }

    void probeSilentLinks(long nowNs) {
        for (ShardLink link : linksByShardId.values()) {
            link.probeIfSilent(nowNs);
        }
    }
}
