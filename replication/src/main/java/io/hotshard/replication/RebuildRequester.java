package io.hotshard.replication;

import io.hotshard.protocol.PeerNetwork;
import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.RebuildPermit;
import io.hotshard.replication.Message.RebuildRequest;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.log.SegmentedLog;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the leader's permit to empty a replica that cannot open; see {@link DiscardCoordinator}. It needs cluster version 3.
 * Drop an instance once the replica has opened, because its permits do not cover what the replica then acknowledges.
 */
public final class RebuildRequester {
    /**
     * A majority of other replicas stores every commit of the leader's history.
     *
     * @param timeline the leader's latest
     * @param hasOneHistory whether the shard has never resumed without a verified majority
     */
    public record Permit(Timeline timeline, boolean hasOneHistory) {
        /** Returns whether the closed replica's files are known to hold no commit of another history. Blocks. */
        public boolean coversFiles(FileSystem files) {
            try {
                byte[] bytes = hasOneHistory ? null : SegmentedLog.readHardState(files);
                return bytes == null
                        || HardState.decodeBytes(bytes)
                                .verifiedPoint()
                                .timeline()
                                .equals(timeline);
            } catch (IOException _) {
                return false;
            }
        }
    }

    private final int shardId;
    private final PeerNetwork network;
    private final long requestId;

    /** requestId must be random. */
    public RebuildRequester(int shardId, PeerNetwork network, long requestId) {
        this.shardId = shardId;
        this.network = network;
        this.requestId = requestId;
    }

    /** Answers a leader's heartbeat with a request. Returns the permit in a REPLICATION frame, or null. */
    public @Nullable Permit receiveFrame(int senderNodeId, byte[] frame) {
        Message message = MessageCodec.decodeFrame(frame);
        long term = message.header().term();
        if (message instanceof Append) {
            Header header = new Header(term, Identity.UNKNOWN, CommitPoint.ORIGIN);
            network.sendFrame(senderNodeId, MessageCodec.encodeFrame(shardId, new RebuildRequest(header, requestId)));
        } else if (message instanceof RebuildPermit permit && permit.requestId() == requestId) {
            Timeline timeline = permit.header().commitPoint().timeline();
            return new Permit(timeline, timeline.startIndex() <= 1 && Terms.getRecoveryEpoch(term) == 0);
        }
        return null;
    }
}
