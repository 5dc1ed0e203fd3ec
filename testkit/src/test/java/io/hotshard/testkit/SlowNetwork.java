package io.hotshard.testkit;

import java.util.HashMap;
import java.util.Map;

/** Gives each direction of each link between two nodes a constant delay and a limited bandwidth. */
final class SlowNetwork implements SimulatedNetwork.FrameFilter {
    private record Link(int senderNodeId, int receiverNodeId) {}

    private final SimulatedCluster cluster;
    private final long delayNs;
    private final long bytesPerMs;
    private final Map<Link, Long> busyUntilNsByLink = new HashMap<>();

    SlowNetwork(SimulatedCluster cluster, long delayMs, long megabitsPerSecond) {
        this.cluster = cluster;
        delayNs = delayMs * EventQueue.MS;
        bytesPerMs = megabitsPerSecond * 1000 / Byte.SIZE;
    }

    @Override
    public boolean admitFrame(int senderNodeId, int receiverNodeId, byte[] frame) {
        if (senderNodeId == receiverNodeId) {
            return true;
        }
        Link link = new Link(senderNodeId, receiverNodeId);
        long nowNs = cluster.getEvents().getMonotonicNs();
        long sentNs = Math.max(nowNs, busyUntilNsByLink.getOrDefault(link, nowNs))
                + frame.length * EventQueue.MS / bytesPerMs;
        busyUntilNsByLink.put(link, sentNs);
        SimulatedNode receiver = cluster.getNodes().get(receiverNodeId);
        cluster.getEvents().schedule(sentNs + delayNs - nowNs, () -> receiver.receivePeerFrame(senderNodeId, frame));
        return false;
    }
}
