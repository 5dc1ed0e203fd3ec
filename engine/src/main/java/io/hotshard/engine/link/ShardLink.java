package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages to the leader of one other shard, and finds that leader by probing its replicas when an expected
 * reply is late. Only a serving leader sends or answers these frames.
 *
 * <pre>
 * header senderShardId:var senderTerm:var isProbe:1 message*
 * </pre>
 */
public final class ShardLink {
    private static final long PROBE_INTERVAL_NS = 30_000_000;
    static final int FULL_FRAME_BYTES = 256 * 1024;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final ShardLinks links;
    private final int shardId;
    private final ByteWriter frame = new ByteWriter();
    private int leaderNodeId;
    private long term;
    private long waitingSinceNs = NOT_WAITING;

    /** The latest messages that wait for a commit. */
    ShardLinks.@Nullable HeldMessages heldMessages;

    ShardLink(ShardLinks links, int shardId) {
        this.links = links;
        this.shardId = shardId;
        this.leaderNodeId =
                links.getReplicaNodeIds(shardId).stream().findFirst().orElse(Frames.NO_NODE);
    }

    public int getShardId() {
        return shardId;
    }

    /** Returns the highest term in which the other shard's leader was heard, or 0. */
    public long getTerm() {
        return term;
    }

    public void sendMessage(LinkMessage message) {
        openFrame();
        message.encode(frame);
        flushIfFull();
    }

    void sendEncodedMessages(ByteWriter messages) {
        openFrame();
        frame.writeBytes(messages.getArray(), 0, messages.getLength());
        flushIfFull();
    }

    private void flushIfFull() {
        if (frame.getLength() >= FULL_FRAME_BYTES) {
            flushFrame();
        }
    }

    /** Starts probing unless a frame arrives soon. */
    public void expectReply(long nowNs) {
        waitingSinceNs = Math.min(waitingSinceNs, nowNs);
    }

    /**
     * Notes a frame of the current or a later term. Returns whether earlier messages can have gone to a replica that
     * did not lead. That includes the first frame, since even the right node may have been elected only just now.
     */
    boolean observeLeader(int senderNodeId, long senderTerm) {
        boolean leaderChanged = senderNodeId != leaderNodeId || senderTerm != term;
        leaderNodeId = senderNodeId;
        term = senderTerm;
        waitingSinceNs = NOT_WAITING;
        return leaderChanged;
    }

    /** Makes the next flush send a frame, even one without messages. */
    void openFrame() {
        if (frame.getLength() == 0) {
            writeHeader(frame, false);
            links.scheduleFlush(this);
        }
    }

    void flushFrame() {
        if (frame.getLength() > 0 && leaderNodeId != Frames.NO_NODE) {
            links.getNetwork().sendFrame(leaderNodeId, frame.toByteArray());
        }
        frame.clear();
    }

    void probeIfSilent(long nowNs) {
        if (waitingSinceNs <= nowNs - PROBE_INTERVAL_NS) {
            waitingSinceNs = nowNs;
            ByteWriter probe = new ByteWriter();
            writeHeader(probe, true);
            for (int nodeId : links.getReplicaNodeIds(shardId)) {
                links.getNetwork().sendFrame(nodeId, probe.toByteArray());
            }
        }
    }

    private void writeHeader(ByteWriter writer, boolean isProbe) {
        Frames.writeHeader(writer, FrameType.LOANS, shardId);
        new LinkHeader(links.getLocalShardId(), links.getLocalTerm(), isProbe).encode(writer);
    }
}
