package io.hotshard.transport.relay;

import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.NodeZones;
import java.util.List;

/**
 * Decides whether this node's link frames go through relays, and through which. They do while many nodes send it
 * such frames. For a sale they always do, so that neither its start nor a failover waits for the fan-in to be detected.
 * One thread makes all calls but {@link #isActive}.
 */
final class RelaySelector {
    private static final long FAILURE_RETRY_DELAY_NS = 5_000_000_000L;

    /** A node that leads two sales keeps the relays of one, until that has had no calls for this long. */
    private static final long SALE_IDLE_TIMEOUT_NS = 200_000_000;

    private static final class Relay {
        long retryTimeNs = Long.MIN_VALUE;
    }

    private final RelayContext context;
    private final DirectPaths paths;
    private final FanInDetector detector;
    private final AnswerMonitor answers;
    private final NodeTable<Relay> relays = new NodeTable<>(nodeId -> new Relay());
    private RelayAssignment assignment = new RelayAssignment(List.of(), new NodeZones(List.of()));

    /** The sales of which this node has a replica, and the one whose relays it uses. */
    private List<Integer> saleShardIds = List.of();

    private int saleShardId = Frames.NO_SHARD;
    private long saleIdleTimeNs = Long.MIN_VALUE;
    private volatile boolean hasSale;
    private volatile long highFanInEndNs = Long.MIN_VALUE;

    RelaySelector(RelayContext context, DirectPaths paths) {
        this.context = context;
        this.paths = paths;
        this.answers = paths.getAnswerMonitor();
        this.detector = FanInDetector.createForLinks(context.framesPerSecond);
    }

    /** Any thread. */
    boolean isActive(long nowNs) {
        return hasSale || nowNs < highFanInEndNs;
    }

    /** No relay may decline a sale that has yet to start. */
    int getReportedLoad(long nowNs) {
        return hasSale ? Integer.MAX_VALUE : context.load.getReportedLoad(nowNs);
    }

    void handleDirectoryChange() {
        Directory directory = context.directory;
        saleShardIds = directory.getSaleShardIds().stream()
                .filter(shardId -> directory.getReplicaNodeIds(shardId).contains(context.nodeId))
                .toList();
        hasSale = !saleShardIds.isEmpty()
                && !directory.canRelay(context.nodeId)
                && RelayRouter.canRelayLinks(directory.getNodeCount());
        if (hasSale) {
            if (!saleShardIds.contains(saleShardId)) {
                saleShardId = saleShardIds.stream()
                        .filter(shardId -> directory.getReplicaNodeIds(shardId).get(0) == context.nodeId)
                        .findFirst()
                        .orElse(saleShardIds.get(0));
            }
            assignRelays(saleShardId);
        }
    }

    /** Reports that a relay has sent calls for shardId. Link frames share their packets only through that shard's relays. */
    void recordCalls(int shardId, long nowNs) {
        if (hasSale && shardId != saleShardId && nowNs >= saleIdleTimeNs && saleShardIds.contains(shardId)) {
            saleShardId = shardId;
            assignRelays(shardId);
        }
        if (shardId == saleShardId) {
            saleIdleTimeNs = nowNs + SALE_IDLE_TIMEOUT_NS;
        }
    }

    void recordArrival(int sourceNodeId, byte[] frame, long nowNs) {
        detector.recordFrame(relays.getValue(sourceNodeId), nowNs);
        if (detector.hasHighFanIn(nowNs)) {
            if (!isActive(nowNs) && context.hasShard(Frames.getShardId(frame))) {
                assignRelays(Frames.getShardId(frame));
            }
            highFanInEndNs = detector.getHighFanInEndNs();
        }
        context.load.recordFrame(frame.length, detector, nowNs);
    }

    /**
     * Returns the relay for a frame to targetNodeId, or NO_NODE. A target keeps its relay while that works, so its
     * frames stay in order.
     *
     * @param failureCount the number of relays through which the target has stayed unresponsive
     */
    int selectRelay(int targetNodeId, int failureCount, long nowNs) {
        int relayCount = isActive(nowNs) ? assignment.getRelayCount() : 0;
        for (int offset = 0; offset < relayCount; offset++) {
            int relayNodeId = assignment.getRelayNodeId(targetNodeId, failureCount + offset);
            if (!paths.isDirect(relayNodeId)) {
                paths.sendPing(relayNodeId, nowNs);
            } else if (tryUseRelay(relayNodeId, nowNs)) {
                return relayNodeId;
            }
        }
        return Frames.NO_NODE;
    }

    void recordFailure(int nodeId, long nowNs) {
        excludeUntil(nodeId, nowNs + FAILURE_RETRY_DELAY_NS);
    }

    void excludeUntil(int nodeId, long timeNs) {
        answers.recordAnswer(nodeId);
        relays.getValue(nodeId).retryTimeNs = timeNs;
    }

    private boolean tryUseRelay(int nodeId, long nowNs) {
        Relay relay = relays.getValue(nodeId);
        if (nowNs < relay.retryTimeNs) {
            return false;
        }
        if (!answers.tryUseNode(nodeId, nowNs)) {
            recordFailure(nodeId, answers.getAnswerDeadlineNs(nodeId));
            return false;
        }
        return true;
    }

    private void assignRelays(int shardId) {
        assignment = new RelayAssignment(
                context.directory.getRelayNodeIds(shardId).stream()
                        .filter(nodeId -> nodeId != context.nodeId)
                        .toList(),
                context.directory.getZones());
    }
}
