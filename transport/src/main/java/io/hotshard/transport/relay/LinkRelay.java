package io.hotshard.transport.relay;

import io.hotshard.protocol.Frames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Routes the frames between shards. A node to which a crowd of other nodes sends such frames divides those nodes among
 * its shard's relays, and each of them answers through the relay by which the busy node's last frame came. The frames
 * themselves show which relays work, and the links recover what a failed one loses. One thread makes all calls.
 */
final class LinkRelay {
    /** A larger frame fills its own packets, and could exceed the size limit when merged. */
    private static final int MAX_RELAYED_FRAME_BYTES = 256 * 1024;

    private static final long RETURN_PATH_TIMEOUT_NS = 100_000_000;
    private static final long RELAY_TIMEOUT_NS = 200_000_000;
    private static final long FAILURE_RETRY_DELAY_NS = 5_000_000_000L;

    private static final class Peer {
        final int nodeId;
        /** When the peer counts as a failed relay, unless a frame arrives through it. */
        long answerDeadlineNs = Long.MAX_VALUE;
        /** The peer is not used as a relay before this. */
        long retryTimeNs = Long.MIN_VALUE;

        int returnRelayNodeId = Frames.NO_NODE;
        long returnPathExpiryNs = Long.MIN_VALUE;

        Peer(int nodeId) {
            this.nodeId = nodeId;
        }

        void excludeUntil(long timeNs) {
            retryTimeNs = timeNs;
            answerDeadlineNs = Long.MAX_VALUE;
        }

        boolean checkUsable(long nowNs) {
            if (nowNs >= answerDeadlineNs) {
                excludeUntil(answerDeadlineNs + FAILURE_RETRY_DELAY_NS);
            }
            return nowNs >= retryTimeNs;
        }
    }

    private final RelayContext context;
    private final CrowdDetector detector;
    private final MergedStreams streams;
    private final Map<Integer, Peer> peersByNodeId = new HashMap<>();
    /** Those of the shard whose frame started the crowd. */
    private List<Integer> relayNodeIds = List.of();

    private volatile long useEndNs = Long.MIN_VALUE;

    LinkRelay(RelayContext context) {
        this.context = context;
        this.detector = new CrowdDetector(context.framesPerSecond, 1);
        this.streams = new MergedStreams(context);
    }

    /** Returns false if {@link #sendFrame} would send every frame directly. Any thread. */
    boolean isInUse(long nowNs) {
        return nowNs < useEndNs;
    }

    void recordArrival(int sourceNodeId, byte[] frame, long nowNs) {
        int shardId = Frames.getShardId(frame);
        boolean hadCrowd = detector.hasCrowd(nowNs);
        detector.recordFrame(sourceNodeId, nowNs);
        if (detector.hasCrowd(nowNs)) {
            context.load.recordFrame(frame.length, detector.getCrowdEndNs(), nowNs);
            extendUse(detector.getCrowdEndNs());
            if (!hadCrowd && context.hasShard(shardId)) {
                relayNodeIds = context.directory.getRelayNodeIds(shardId).stream()
                        .filter(nodeId -> nodeId != context.nodeId)
                        .toList();
            }
        }
    }

    void sendFrame(int targetNodeId, byte[] frame, long nowNs) {
        Peer target = ensurePeer(targetNodeId);
        boolean isSmall = frame.length <= MAX_RELAYED_FRAME_BYTES;
        Peer relay = isSmall && detector.hasCrowd(nowNs) ? selectRelay(targetNodeId, nowNs) : null;
        if (relay != null) {
            relay.answerDeadlineNs = Math.min(relay.answerDeadlineNs, nowNs + RELAY_TIMEOUT_NS);
            streams.addFrame(relay.nodeId, new RoutedLinkFrame(context.nodeId, targetNodeId, true, frame), true);
        } else if (isSmall && nowNs < target.returnPathExpiryNs) {
            // Only the hop that ends at the busy node waits for other frames.
            boolean isLastHop = target.returnRelayNodeId == targetNodeId;
            streams.addFrame(
                    target.returnRelayNodeId,
                    new RoutedLinkFrame(context.nodeId, targetNodeId, false, frame),
                    isLastHop);
        } else {
            context.sendFrame(targetNodeId, frame);
        }
    }

    void receiveFrames(int senderNodeId, int senderLoad, List<RoutedLinkFrame> frames, long nowNs) {
        ensurePeer(senderNodeId).answerDeadlineNs = Long.MAX_VALUE;
        boolean isRelayOfSender = false;
        for (RoutedLinkFrame routed : frames) {
            if (Math.max(routed.sourceNodeId(), routed.targetNodeId()) >= context.directory.getNodeCount()) {
                // This node has no address for it yet. The link sends the frame again.
                continue;
            }
            if (routed.targetNodeId() == context.nodeId) {
                deliverFrame(senderNodeId, routed, nowNs);
            } else {
                isRelayOfSender |= routed.isSourceBusy();
                streams.addFrame(routed.targetNodeId(), routed, !routed.isSourceBusy());
            }
        }
        byte[] decline = isRelayOfSender ? context.findDecline(Frames.NO_SHARD, senderLoad, nowNs) : null;
        if (decline != null) {
            context.sendFrame(senderNodeId, decline);
        }
    }

    void handleDecline(int relayNodeId, long nowNs) {
        ensurePeer(relayNodeId).excludeUntil(nowNs + RelayContext.BUSY_RETRY_DELAY_MS * 1_000_000L);
    }

    void handleDisconnect(int peerNodeId, long nowNs) {
        ensurePeer(peerNodeId).excludeUntil(nowNs + FAILURE_RETRY_DELAY_NS);
    }

    /** Returns when to call it again, or Long.MAX_VALUE. */
    long poll(long nowNs) {
        return streams.flushDueStreams(nowNs);
    }

    private void deliverFrame(int senderNodeId, RoutedLinkFrame routed, long nowNs) {
        if (routed.isSourceBusy()) {
            Peer source = ensurePeer(routed.sourceNodeId());
            source.returnRelayNodeId = senderNodeId;
            source.returnPathExpiryNs = nowNs + RETURN_PATH_TIMEOUT_NS;
            extendUse(source.returnPathExpiryNs);
        }
        recordArrival(routed.sourceNodeId(), routed.frame(), nowNs);
        context.host.deliverLinkFrame(routed.sourceNodeId(), routed.frame());
    }

    /** A target keeps its relay while that works, so its frames stay in order. A relay is its own first choice. */
    private @Nullable Peer selectRelay(int targetNodeId, long nowNs) {
        int ownIndex = relayNodeIds.indexOf(targetNodeId);
        int firstIndex = ownIndex >= 0 ? ownIndex : targetNodeId;
        for (int offset = 0; offset < relayNodeIds.size(); offset++) {
            Peer relay = ensurePeer(relayNodeIds.get((firstIndex + offset) % relayNodeIds.size()));
            if (relay.checkUsable(nowNs)) {
                return relay;
            }
        }
        return null;
    }

    private void extendUse(long timeNs) {
        if (timeNs > useEndNs) {
            useEndNs = timeNs;
        }
    }

    private Peer ensurePeer(int nodeId) {
        return peersByNodeId.computeIfAbsent(nodeId, Peer::new);
    }
}
