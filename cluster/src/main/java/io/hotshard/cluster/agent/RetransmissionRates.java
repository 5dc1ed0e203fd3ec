package io.hotshard.cluster.agent;

import io.hotshard.cluster.tree.NodeReport;
import io.hotshard.protocol.NodeZones;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The share of a node's recent TCP segments to each zone that were lost and retransmitted. Thread-safe. */
public final class RetransmissionRates {
    /** Fewer retransmissions are noise. */
    private static final int MIN_RETRANSMISSION_COUNT = 3;

    /** Lower rates are left out, so that the report of a healthy node does not change. */
    private static final int MIN_REPORTED_PERMILLE = 2;

    private static final class Counts {
        double segmentCount;
        double retransmissionCount;
    }

    private final Map<Integer, Counts> countsByNodeId = new HashMap<>();

    public synchronized void addCounts(int peerNodeId, long segmentCount, long retransmissionCount) {
        Counts counts = countsByNodeId.computeIfAbsent(peerNodeId, _ -> new Counts());
        counts.segmentCount += segmentCount;
        counts.retransmissionCount += retransmissionCount;
    }

    /** Returns the rates, and halves the weight of the counts so far. */
    synchronized List<NodeReport.Retransmissions> sampleRates(NodeZones zones) {
        SortedMap<String, Counts> countsByZone = new TreeMap<>();
        countsByNodeId.forEach((nodeId, counts) -> {
            Counts sum = countsByZone.computeIfAbsent(zones.getZone(nodeId), _ -> new Counts());
            sum.segmentCount += counts.segmentCount;
            sum.retransmissionCount += counts.retransmissionCount;
            counts.segmentCount /= 2;
            counts.retransmissionCount /= 2;
        });
        countsByZone.remove(NodeZones.UNNAMED);
        return countsByZone.entrySet().stream()
                .filter(entry -> entry.getValue().retransmissionCount >= MIN_RETRANSMISSION_COUNT)
                .map(entry -> new NodeReport.Retransmissions(entry.getKey(), (int)
                        Math.min(1000, 1000 * entry.getValue().retransmissionCount / entry.getValue().segmentCount)))
                .filter(rate -> rate.permille() >= MIN_REPORTED_PERMILLE)
                .toList();
    }
}
