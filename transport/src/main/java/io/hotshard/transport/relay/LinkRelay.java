package io.hotshard.transport.relay;

import io.hotshard.protocol.Frames;
import io.hotshard.transport.relay.RoutedLinkFrame.Reason;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Routes the frames between shards. A busy node divides the other nodes among its shard's relays ({@link RelaySelector}),
 * and each of them answers through the relay by which the busy node's last frame came. The links recover what a failed
 * relay loses.
 *
 * <p>Any other frame for a node without a working connection is routed through a neighbor in the {@link NodeGrid}.
 * One thread makes all calls.
 */
final class LinkRelay {
    /** A larger frame fills its own packets, so merging it saves none. */
    private static final int MAX_RELAYED_FRAME_BYTES = 256 * 1024;

    private static final long RETURN_PATH_TIMEOUT_NS = 100_000_000;

    /** A path that stays unresponsive for this long is replaced by the next. */
    private static final long PATH_TIMEOUT_NS = 100_000_000;

    /** A relay and two nodes of the grid suffice, so a frame that needs more is in a loop. */
    private static final int MAX_HOP_COUNT = 3;

    /** From this mean size on, a burst and the frames forwarded with it take fewer packets through the grid. */
    private static final int MIN_MERGED_BURST_FRAME_COUNT = 16;

    private static final int AVERAGED_BURST_COUNT = 32;

    /** How long an unresponsive peer gets no merged frames, which cannot avoid a failed path. */
    private static final long MERGE_RETRY_DELAY_NS = 1_000_000_000;

    private static final class Peer {
        int returnRelayNodeId = Frames.NO_NODE;
        long returnPathExpiryNs = Long.MIN_VALUE;

        /** The number of relays through which the peer has stayed unresponsive. */
        int relayFailureCount;

        long lastRoutedFrameNs = Long.MIN_VALUE;
        long pathDeadlineNs = Long.MIN_VALUE;
    }

    private final RelayContext context;
    private final RelaySelector relays;
    private final MergedStreams streams;
    private final Uplinks uplinks;
    private final DirectPaths paths;
    private final Intermediaries intermediaries;
    private final AnswerMonitor answers;
    private final NodeTable<Peer> peers = new NodeTable<>(nodeId -> new Peer());
    private volatile long lastReturnPathExpiryNs = Long.MIN_VALUE;

    /** The local frames since the last poll that have no relay. */
    private int burstFrameCount;

    private volatile double meanBurstFrameCount;

    LinkRelay(RelayContext context, DirectPaths paths, RelaySelector relays) {
        this.context = context;
        this.relays = relays;
        this.streams = new MergedStreams(context, relays);
        this.uplinks = new Uplinks(context, streams);
        this.paths = paths;
        this.answers = paths.getAnswerMonitor();
        this.intermediaries = new Intermediaries(context, paths);
    }

    Uplinks getUplinks() {
        return uplinks;
    }

    /** Returns false if {@link #sendFrame} would send every frame for targetNodeId directly. Any thread. */
    boolean isInUse(int targetNodeId, long nowNs) {
        return relays.isActive(nowNs) || nowNs < lastReturnPathExpiryNs || !paths.isDirect(targetNodeId);
    }

    void sendFrame(int targetNodeId, byte[] frame, long nowNs) {
        Peer target = peers.getValue(targetNodeId);
        boolean isSmall = frame.length <= MAX_RELAYED_FRAME_BYTES;
        int relayNodeId = isSmall && !answersSale(targetNodeId, nowNs)
                ? relays.selectRelay(targetNodeId, target.relayFailureCount, nowNs)
                : Frames.NO_NODE;
        if (relayNodeId != Frames.NO_NODE) {
            // The relays of one row reach the target through the same node, so a failure also changes the second hop.
            boolean usesAlternatePath = target.relayFailureCount % 2 == 1;
            RoutedLinkFrame routed =
                    new RoutedLinkFrame(context.nodeId, targetNodeId, Reason.SOURCE_BUSY, 0, usesAlternatePath, frame);
            streams.addFrame(relayNodeId, routed, true, nowNs);
        } else if (isSmall && nowNs < target.returnPathExpiryNs) {
            // Only the hop that ends at the busy node waits for other frames.
            RoutedLinkFrame routed = wrapFrame(targetNodeId, Reason.TARGET_BUSY, frame);
            if (target.returnRelayNodeId == targetNodeId) {
                uplinks.addLinkFrame(targetNodeId, routed, nowNs);
            } else {
                streams.addFrame(target.returnRelayNodeId, routed, false, nowNs);
            }
        } else {
            sendWithoutRelay(targetNodeId, frame, nowNs);
        }
    }

    /** Returns whether a frame must join the cycle of a sale's relays, even if this node has relays of its own. */
    private boolean answersSale(int targetNodeId, long nowNs) {
        return nowNs < peers.getValue(targetNodeId).returnPathExpiryNs
                && context.directory.canRelay(context.nodeId)
                && !context.directory.canRelay(targetNodeId);
    }

    /** Returns whether this node is busy but has no relays, as when all nodes are busy. Any thread. */
    boolean isMerging(long nowNs) {
        return relays.isActive(nowNs) && meanBurstFrameCount >= MIN_MERGED_BURST_FRAME_COUNT;
    }

    private void sendWithoutRelay(int targetNodeId, byte[] frame, long nowNs) {
        burstFrameCount++;
        int hopNodeId = isMerging(nowNs) && nowNs >= peers.getValue(targetNodeId).pathDeadlineNs + MERGE_RETRY_DELAY_NS
                ? intermediaries.findGridHop(targetNodeId)
                : Frames.NO_NODE;
        if (hopNodeId != Frames.NO_NODE) {
            streams.addFrame(hopNodeId, wrapFrame(targetNodeId, Reason.MERGED, frame), false, nowNs);
            return;
        }
        int intermediaryNodeId = paths.isDirect(targetNodeId)
                ? Frames.NO_NODE
                : selectResponsiveNodeId(() -> intermediaries.selectNodeId(targetNodeId, nowNs), nowNs);
        if (intermediaryNodeId != Frames.NO_NODE) {
            Reason reason = paths.recordIndirectFrame(targetNodeId, nowNs);
            streams.addFrame(intermediaryNodeId, wrapFrame(targetNodeId, reason, frame), false, nowNs);
        } else if (admitDirectFrame(targetNodeId, nowNs)) {
            context.sendFrame(targetNodeId, frame);
        }
    }

    void receiveFrames(int senderNodeId, int senderLoad, List<RoutedLinkFrame> frames, long nowNs) {
        recordAnswer(senderNodeId, nowNs);
        int ownerFrameCount = 0;
        boolean isRelayOfSender = false;
        boolean isIntermediaryOfSender = false;
        for (RoutedLinkFrame routed : frames) {
            if (Math.max(routed.sourceNodeId(), routed.targetNodeId()) >= context.directory.getNodeCount()) {
                // This node has no address for it yet. The link sends the frame again.
                context.host.countUnroutableFrame();
                continue;
            }
            if (routed.sourceNodeId() != senderNodeId && routed.reason() != Reason.TARGET_BUSY) {
                // The path that has just worked is the best one for the answer.
                intermediaries.setNodeId(routed.sourceNodeId(), senderNodeId, nowNs);
            }
            ownerFrameCount += routed.startsAtBusyNode() ? 1 : 0;
            if (routed.targetNodeId() == context.nodeId) {
                deliverFrame(senderNodeId, routed, nowNs);
            } else {
                isRelayOfSender |= routed.startsAtBusyNode();
                isIntermediaryOfSender |= routed.reason() != Reason.TARGET_BUSY && routed.reason() != Reason.MERGED;
                forwardFrame(senderNodeId, routed.addHop(), nowNs);
            }
        }
        if (ownerFrameCount > 0) {
            uplinks.startRound(senderNodeId, ownerFrameCount, nowNs);
        }
        // The indirect routes are spread evenly, so only high fan-in or a lack of CPU time is a reason to decline them.
        boolean mayDecline = isRelayOfSender
                || (isIntermediaryOfSender && (context.load.hasHighFanIn(nowNs) || context.lacksSpareCpu()));
        byte[] decline = mayDecline ? context.findDecline(Frames.NO_SHARD, senderLoad, nowNs) : null;
        if (decline != null) {
            context.sendFrame(senderNodeId, decline);
        }
    }

    /** Reports that nodeId has forwarded frames or answered a ping. */
    void recordAnswer(int nodeId, long nowNs) {
        intermediaries.recordAnswer(nodeId, nowNs);
        answers.recordAnswer(nodeId);
    }

    void handleDecline(int relayNodeId, long nowNs) {
        long retryTimeNs = nowNs + RelayContext.BUSY_RETRY_DELAY_MS * 1_000_000L;
        relays.excludeUntil(relayNodeId, retryTimeNs);
        intermediaries.markBusy(relayNodeId, retryTimeNs);
    }

    void handleDisconnect(int peerNodeId, long nowNs) {
        paths.handleDisconnect(peerNodeId);
        relays.recordFailure(peerNodeId, nowNs);
    }

    void handleUnresponsivePeer(int peerNodeId, long nowNs) {
        Peer peer = peers.getValue(peerNodeId);
        if (nowNs >= peer.pathDeadlineNs) {
            peer.pathDeadlineNs = nowNs + PATH_TIMEOUT_NS;
            peer.relayFailureCount += peer.lastRoutedFrameNs < nowNs - PATH_TIMEOUT_NS ? 1 : 0;
            intermediaries.replaceIntermediary(peerNodeId, nowNs);
        }
        paths.suspectPath(peerNodeId, nowNs);
    }

    /** Returns when to call it again, or Long.MAX_VALUE. */
    long poll(long nowNs) {
        if (burstFrameCount > 0) {
            double meanCount = meanBurstFrameCount;
            meanBurstFrameCount = meanCount + (burstFrameCount - meanCount) / AVERAGED_BURST_COUNT;
            burstFrameCount = 0;
            if (isMerging(nowNs)) {
                streams.flushAllStreams(nowNs);
            }
        }
        return Math.min(uplinks.sendDueFrames(nowNs), streams.flushDueStreams(nowNs));
    }

    /** No link tells a node that only forwards frames that its next hop is lost, so it must find that out itself. */
    private int selectResponsiveNodeId(IntSupplier selector, long nowNs) {
        int nodeId = selector.getAsInt();
        if (nodeId == Frames.NO_NODE || answers.tryUseNode(nodeId, nowNs)) {
            return nodeId;
        }
        answers.recordAnswer(nodeId);
        intermediaries.recordFailure(nodeId, nowNs);
        return selector.getAsInt();
    }

    private RoutedLinkFrame wrapFrame(int targetNodeId, Reason reason, byte[] frame) {
        return new RoutedLinkFrame(context.nodeId, targetNodeId, reason, 0, frame);
    }

    private void forwardFrame(int senderNodeId, RoutedLinkFrame routed, long nowNs) {
        int targetNodeId = routed.targetNodeId();
        int intermediaryNodeId = !paths.isDirect(targetNodeId) && routed.hopCount() < MAX_HOP_COUNT
                ? selectResponsiveNodeId(
                        () -> intermediaries.selectForwardingNodeId(
                                senderNodeId, targetNodeId, routed.usesAlternatePath(), nowNs),
                        nowNs)
                : Frames.NO_NODE;
        if (intermediaryNodeId != Frames.NO_NODE) {
            streams.addFrame(intermediaryNodeId, routed, false, nowNs);
            if (!paths.isUnconnected(targetNodeId)) {
                paths.sendPing(targetNodeId, nowNs);
            } else if (routed.reason() == Reason.SOURCE_BUSY && routed.hopCount() == 1) {
                paths.connectWithinBudget(targetNodeId, nowNs);
            }
        } else if (admitDirectFrame(targetNodeId, nowNs)) {
            forwardToTarget(routed, nowNs);
        }
    }

    private void forwardToTarget(RoutedLinkFrame routed, long nowNs) {
        if (routed.reason() == Reason.TARGET_BUSY) {
            uplinks.addLinkFrame(routed.targetNodeId(), routed, nowNs);
        } else if (routed.reason() == Reason.MERGED && isMerging(nowNs)) {
            streams.holdFrame(routed.targetNodeId(), routed, nowNs);
        } else {
            streams.addFrame(routed.targetNodeId(), routed, false, nowNs);
        }
    }

    /** Returns false, and counts the frame as dropped, if it would need a handshake that exceeds the budget. */
    private boolean admitDirectFrame(int targetNodeId, long nowNs) {
        if (paths.isUnconnected(targetNodeId) && !paths.connectWithinBudget(targetNodeId, nowNs)) {
            context.host.countUnroutableFrame();
            return false;
        }
        return true;
    }

    private void deliverFrame(int senderNodeId, RoutedLinkFrame routed, long nowNs) {
        Peer source = peers.getValue(routed.sourceNodeId());
        source.lastRoutedFrameNs = nowNs;
        if (routed.reason() == Reason.SOURCE_BUSY) {
            source.returnRelayNodeId = senderNodeId;
            source.returnPathExpiryNs = nowNs + RETURN_PATH_TIMEOUT_NS;
            lastReturnPathExpiryNs = source.returnPathExpiryNs;
        } else if (routed.reason() == Reason.SUSPECTED) {
            paths.suspectPath(routed.sourceNodeId(), nowNs);
        } else if (routed.reason() == Reason.CONNECT_REQUEST) {
            paths.connectWithinBudget(routed.sourceNodeId(), nowNs);
        }
        relays.recordArrival(routed.sourceNodeId(), routed.frame(), nowNs);
        context.host.deliverLinkFrame(routed.sourceNodeId(), routed.frame());
    }
}
