package io.hotshard.cluster.tree;

import java.util.List;

/**
 * What a node tells the controller.
 *
 * @param incarnation a random number that identifies the node's process
 * @param sequence grows with each change, so that no report equals an earlier one
 * @param usableDiskBytes the free space beyond minUsableDiskBytes
 * @param busyPercent the approximate utilization of the node's processors
 * @param cpuSpeed their approximate speed, or 0 if it is unknown
 * @param shardIds the shards of which the node has a replica
 */
public record NodeReport(
        int nodeId,
        long incarnation,
        long sequence,
        long rowMemoryBytes,
        long usableDiskBytes,
        int busyPercent,
        int cpuSpeed,
        List<Integer> shardIds,
        List<LeaderReport> leaders,
        List<Retransmissions> retransmissions) {
    /** The lost ones of every 1,000 TCP segments to the nodes of zone. A zone with hardly any is left out. */
    public record Retransmissions(String zone, int permille) {}

    public int getRetransmissionPermille(String zone) {
        return retransmissions.stream()
                .filter(rate -> rate.zone().equals(zone))
                .mapToInt(Retransmissions::permille)
                .sum();
    }
}
