package io.hotshard.testkit;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.LinkFrame;
import io.hotshard.engine.link.LinkHeader;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.link.StreamHeader;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Records the frames between nodes, and holds back those that a scenario selects. */
final class ScriptedNetwork implements SimulatedNetwork.FrameFilter {
    /** A frame from the replica of senderShardId. Only a frame between two shards has messages. */
    record PeerFrame(
            int senderNodeId, int receiverNodeId, int senderShardId, List<LinkMessage> messages, byte[] bytes) {
        boolean isReplicationOf(int shardId) {
            return senderShardId == shardId && Frames.getType(bytes) == FrameType.REPLICATION;
        }

        boolean isFromShardToShard(int shardId, int receiverShardId) {
            return senderShardId == shardId && Frames.getShardId(bytes) == receiverShardId;
        }

        /** Returns the frame as its sender would repeat it at the start of a stream to any leader. */
        PeerFrame readdressFrame() {
            LinkHeader header = LinkFrame.decodeFrame(bytes).header();
            long sequence = header.stream().sequence();
            ByteWriter writer = new ByteWriter();
            Frames.writeHeader(writer, FrameType.LOANS, Frames.getShardId(bytes));
            new LinkHeader(senderShardId, header.history(), new StreamHeader(0, sequence, sequence, 0, 0, false), false)
                    .encode(writer);
            messages.forEach(message -> message.encode(writer));
            return new PeerFrame(senderNodeId, receiverNodeId, senderShardId, messages, writer.toByteArray());
        }

        /** Returns this frame with the messages of earlierFrame before its own. The link would drop earlierFrame. */
        byte[] prependMessages(PeerFrame earlierFrame) {
            ByteWriter writer = new ByteWriter();
            Frames.writeHeader(writer, FrameType.LOANS, Frames.getShardId(bytes));
            LinkFrame.decodeFrame(bytes).header().encode(writer);
            earlierFrame.messages().forEach(message -> message.encode(writer));
            messages.forEach(message -> message.encode(writer));
            return writer.toByteArray();
        }

        boolean hasMessage(Class<? extends LinkMessage> type) {
            return messages.stream().anyMatch(type::isInstance);
        }
    }

    /** The frames that have matched one condition. */
    final class HeldFrames {
        private final Predicate<PeerFrame> condition;
        private final List<PeerFrame> frames = new ArrayList<>();

        private HeldFrames(Predicate<PeerFrame> condition) {
            this.condition = condition;
        }

        List<PeerFrame> getFrames() {
            return frames;
        }

        void waitForFrames(int frameCount) {
            cluster.getEvents()
                    .runUntil(
                            () -> frames.size() >= frameCount,
                            Scenario.TIMEOUT_MS,
                            () -> "heldFrameCount=" + frames.size() + " is below " + frameCount);
        }

        /** Loses the held frames, and holds no more. */
        void dropFrames() {
            holds.remove(this);
        }

        /** Delivers the held frames at once, in order, and holds no more. */
        void releaseFrames() {
            holds.remove(this);
            frames.forEach(frame -> deliverFrame(frame, frame.receiverNodeId()));
        }
    }

    private final SimulatedCluster cluster;
    private final List<HeldFrames> holds = new ArrayList<>();
    private final List<PeerFrame> linkFrames = new ArrayList<>();
    private boolean hasBackpressure;

    ScriptedNetwork(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    HeldFrames holdFrames(Predicate<PeerFrame> condition) {
        holds.add(new HeldFrames(condition));
        return holds.getLast();
    }

    HeldFrames holdMessages(Class<? extends LinkMessage> type) {
        return holdFrames(frame -> frame.hasMessage(type));
    }

    /** Keeps the shard from committing. Its leader steps down after an election timeout. */
    HeldFrames holdReplication(int shardId) {
        return holdFrames(frame -> frame.isReplicationOf(shardId));
    }

    /** Returns the frames sent so far, held ones included, that have a message of type. */
    List<PeerFrame> findSentFrames(Class<? extends LinkMessage> type) {
        return linkFrames.stream().filter(frame -> frame.hasMessage(type)).toList();
    }

    /** Like {@link #findSentFrames}, but without retransmissions. */
    List<PeerFrame> findSentSegments(Class<? extends LinkMessage> type) {
        Set<List<?>> segmentIds = new HashSet<>();
        return findSentFrames(type).stream()
                .filter(frame -> segmentIds.add(identifySegment(frame.bytes())))
                .toList();
    }

    /** Returns the modifiable record of the frames between shards, those without messages included. */
    List<PeerFrame> getLinkFrames() {
        return linkFrames;
    }

    /** Makes the network refuse the frames between shards, or accept them again. */
    void setBackpressure(boolean isEnabled) {
        hasBackpressure = isEnabled;
    }

    @Override
    public boolean refusesFrame(int senderNodeId, int receiverNodeId, byte[] bytes) {
        return hasBackpressure && Frames.getType(bytes) == FrameType.LOANS;
    }

    void deliverFrame(PeerFrame frame, int receiverNodeId) {
        cluster.getNodes().get(receiverNodeId).receivePeerFrame(frame.senderNodeId(), frame.bytes());
    }

    @Override
    public boolean admitFrame(int senderNodeId, int receiverNodeId, byte[] bytes) {
        PeerFrame frame = Frames.getType(bytes) == FrameType.LOANS
                ? decodeLinkFrame(senderNodeId, receiverNodeId, bytes)
                : new PeerFrame(senderNodeId, receiverNodeId, Frames.getShardId(bytes), List.of(), bytes);
        if (Frames.getType(bytes) == FrameType.LOANS) {
            linkFrames.add(frame);
        }
        for (HeldFrames hold : holds) {
            if (hold.condition.test(frame)) {
                hold.frames.add(frame);
                return false;
            }
        }
        return true;
    }

    private static List<?> identifySegment(byte[] bytes) {
        LinkHeader header = LinkFrame.decodeFrame(bytes).header();
        return List.of(
                header.senderShardId(),
                header.history().position().term(),
                header.history().position().nonce(),
                Frames.getShardId(bytes),
                header.stream().sequence());
    }

    private static PeerFrame decodeLinkFrame(int senderNodeId, int receiverNodeId, byte[] bytes) {
        LinkFrame frame = LinkFrame.decodeFrame(bytes);
        return new PeerFrame(senderNodeId, receiverNodeId, frame.header().senderShardId(), frame.messages(), bytes);
    }
}
