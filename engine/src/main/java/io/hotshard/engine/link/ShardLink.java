package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.history.PeerHistory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages to the leader of one other shard, and finds that leader by probing its replicas when an expected
 * reply is late. Only a serving leader sends or answers these frames.
 *
 * <pre>
 * header senderShardId:var historyHeader isProbe:1 message*
 * </pre>
 */
public final class ShardLink {
    private static final long PROBE_INTERVAL_NS = 30_000_000;
    static final int FULL_FRAME_BYTES = 256 * 1024;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final ShardLinks links;
    private final int shardId;
    private final PeerHistory history;
    private final ByteWriter unsentMessages = new ByteWriter();
    private @Nullable Runnable flushListener;
    private boolean isFrameOpen;
    private int leaderNodeId;
    private long term;
    private long waitingSinceNs = NOT_WAITING;

    /** The latest messages that wait for a commit. */
    ShardLinks.@Nullable HeldMessages heldMessages;

    ShardLink(ShardLinks links, int shardId, PeerHistory history) {
        this.links = links;
        this.shardId = shardId;
        this.history = history;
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

    PeerHistory getHistory() {
        return history;
    }

    public void sendMessage(LinkMessage message) {
        openFrame();
        message.encode(unsentMessages);
        flushIfFull();
    }

    /** Makes the next flush run listener once, so that it can add a message whose content is still being collected. */
    public void runBeforeFlush(Runnable listener) {
        flushListener = listener;
        openFrame();
    }

    void sendEncodedMessages(ByteWriter messages) {
        openFrame();
        unsentMessages.writeBytes(messages.getArray(), 0, messages.getLength());
        flushIfFull();
    }

    private void flushIfFull() {
        if (unsentMessages.getLength() >= FULL_FRAME_BYTES) {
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
        if (!isFrameOpen) {
            isFrameOpen = true;
            links.scheduleFlush(this);
        }
    }

    void flushFrame() {
        Runnable listener = flushListener;
        if (listener != null) {
            flushListener = null;
            listener.run();
        }
        if (isFrameOpen && leaderNodeId != Frames.NO_NODE && links.canExchangeFrames() && !history.hasConflict()) {
            ByteWriter header = encodeHeader(false);
            byte[] frame = Arrays.copyOf(header.getArray(), header.getLength() + unsentMessages.getLength());
            System.arraycopy(unsentMessages.getArray(), 0, frame, header.getLength(), unsentMessages.getLength());
            links.getNetwork().sendFrame(leaderNodeId, frame);
        }
        isFrameOpen = false;
        unsentMessages.clear();
    }

    void probeIfSilent(long nowNs) {
        if (waitingSinceNs <= nowNs - PROBE_INTERVAL_NS) {
            waitingSinceNs = nowNs;
            probeReplicas();
        }
    }

    void broadcastMessage(LinkMessage message) {
        ByteWriter frame = encodeHeader(false);
        message.encode(frame);
        links.getReplicaNodeIds(shardId).forEach(nodeId -> links.getNetwork().sendFrame(nodeId, frame.toByteArray()));
    }

    void probeReplicas() {
        links.getReplicaNodeIds(shardId).forEach(this::probeNode);
    }

    void probeNode(int nodeId) {
        links.getNetwork().sendFrame(nodeId, encodeHeader(true).toByteArray());
    }

    private ByteWriter encodeHeader(boolean isProbe) {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.LOANS, shardId);
        new LinkHeader(links.getLocalShardId(), history.createHeader(), isProbe).encode(writer);
        return writer;
    }
}
