package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.AvoidedZone;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.cluster.tree.NodeReport;
import io.hotshard.protocol.NodeZones;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the {@link AvoidedZone}: one that loses packets, or has failed repeatedly. A zone is judged only in comparison
 * with two others, so a fault of the whole network changes nothing. See journal/design/degraded-zones.md.
 */
final class ZoneAvoidancePolicy implements Policy {
    private static final Logger LOGGER = LoggerFactory.getLogger(ZoneAvoidancePolicy.class);

    /** For the sum of both directions between two zones. */
    private static final int MIN_RETRANSMISSION_PERMILLE = 6;

    /** A zone's best path must be this many times worse than every path between other zones. */
    private static final int MIN_RETRANSMISSION_RATIO = 3;

    /** A machine without spare CPU time drops packets itself, as when it starts. */
    private static final int MAX_BUSY_PERCENT = 75;

    /** In repair delays: how long a zone stays avoided after its last fault. */
    private static final int AVOIDANCE_DELAY_FACTOR = 15;

    /** In repair delays: two outages within this time count as repeated. */
    private static final int OUTAGE_RETENTION_FACTOR = 30;

    private static final String DOWN_PREFIX = "down:";
    private static final String RETURNED_PREFIX = "returned:";

    private final Set<String> downZones = new HashSet<>();
    private final Stopwatches<String> returnTimes = new Stopwatches<>();
    private final Stopwatches<String> lossTimes = new Stopwatches<>();
    private final Stopwatches<String> faultlessTimes = new Stopwatches<>();

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        SortedMap<String, List<NodeRecord>> nodesByZone = plan.getState().getNodes().stream()
                .filter(node -> node.isActive() && !node.getNamedZone().equals(NodeZones.UNNAMED))
                .collect(Collectors.groupingBy(NodeRecord::zone, TreeMap::new, Collectors.toList()));
        SortedMap<String, String> faultsByZone = new TreeMap<>();
        String avoidedZone = AvoidedZone.getZone(plan.getState());
        Optional<String> lossyZone = findLossyZone(view, nodesByZone);
        nodesByZone.forEach((zone, nodes) -> {
            if (observeOutage(view, plan, zone, nodes)) {
                faultsByZone.put(zone, "has failed repeatedly");
            }
            boolean isLossy = lossyZone.equals(Optional.of(zone)) && hasSpareCpu(view, nodes);
            if (lossTimes.observeCondition(zone, isLossy, view.getTimeMs())
                    >= (zone.equals(avoidedZone) ? 0 : view.getOptions().repairDelayMs())) {
                faultsByZone.put(zone, "loses packets");
            }
        });

        if (avoidedZone.equals(NodeZones.UNNAMED)) {
            faultlessTimes.removeKeys(_ -> true);
            faultsByZone.keySet().stream()
                    .filter(zone -> canAvoidZone(zone, nodesByZone.keySet()))
                    .findFirst()
                    .ifPresent(zone -> {
                        LOGGER.warn("Moving leaders and relays out of zone={}, which {}", zone, faultsByZone.get(zone));
                        plan.putSetting(AvoidedZone.SETTING_NAME, zone.getBytes(StandardCharsets.UTF_8));
                    });
            return;
        }
        boolean faultless = !faultsByZone.containsKey(avoidedZone) && !downZones.contains(avoidedZone);
        if (faultlessTimes.observeCondition(avoidedZone, faultless, view.getTimeMs())
                        >= AVOIDANCE_DELAY_FACTOR * view.getOptions().repairDelayMs()
                || !canAvoidZone(avoidedZone, nodesByZone.keySet())) {
            plan.putSetting(AvoidedZone.SETTING_NAME, new byte[0]);
        }
    }

    /** Returns whether most of nodes run with spare CPU time, so that only the network can explain their losses. */
    private static boolean hasSpareCpu(ClusterView view, List<NodeRecord> nodes) {
        long nodeCount = nodes.stream()
                .filter(node -> view.isLive(node.nodeId()))
                .flatMap(node -> Stream.ofNullable(view.findReport(node.nodeId())))
                .filter(report -> report.busyPercent() <= MAX_BUSY_PERCENT)
                .count();
        return 2 * nodeCount > nodes.size();
    }

    private boolean canAvoidZone(String zone, Set<String> zones) {
        return zones.stream()
                        .filter(other -> !other.equals(zone) && !downZones.contains(other))
                        .count()
                >= ZoneSpread.MIN_ZONE_COUNT - 1;
    }

    /**
     * Returns whether zone is down again, soon after it has returned. The last outage is stored, because the controller
     * itself moves when its zone fails and returns.
     */
    private boolean observeOutage(ClusterView view, Plan plan, String zone, List<NodeRecord> nodes) {
        SettingRecord setting = plan.getState().findSetting(AvoidedZone.OUTAGE_SETTING_NAME);
        String lastOutage = setting == null ? "" : new String(setting.value(), StandardCharsets.UTF_8);
        boolean hasReturned = lastOutage.equals(RETURNED_PREFIX + zone);
        long returnAgeMs = returnTimes.observeCondition(zone, hasReturned, view.getTimeMs());
        if (nodes.stream()
                .allMatch(node -> view.getUnresponsiveDurationMs(node.nodeId())
                        >= view.getOptions().pollIntervalMs())) {
            // The restart of a zone's only node is no outage of a zone.
            if (downZones.add(zone) && nodes.size() > 1) {
                storeOutage(plan, DOWN_PREFIX + zone);
            }
            return hasReturned;
        }
        downZones.remove(zone);
        if (lastOutage.equals(DOWN_PREFIX + zone) && nodes.stream().anyMatch(node -> view.isLive(node.nodeId()))) {
            storeOutage(plan, RETURNED_PREFIX + zone);
        } else if (returnAgeMs >= OUTAGE_RETENTION_FACTOR * view.getOptions().repairDelayMs()) {
            storeOutage(plan, "");
        }
        return false;
    }

    private static void storeOutage(Plan plan, String outage) {
        plan.putSetting(AvoidedZone.OUTAGE_SETTING_NAME, outage.getBytes(StandardCharsets.UTF_8));
    }

    private static Optional<String> findLossyZone(ClusterView view, SortedMap<String, List<NodeRecord>> nodesByZone) {
        Map<Set<String>, Integer> permillesByPath = new HashMap<>();
        nodesByZone.forEach((zone, nodes) -> {
            List<NodeReport> reports = nodes.stream()
                    .flatMap(node -> Stream.ofNullable(view.findReport(node.nodeId())))
                    .toList();
            reports.stream()
                    .flatMap(report -> report.retransmissions().stream())
                    .map(NodeReport.Retransmissions::zone)
                    .distinct()
                    .filter(other -> !other.equals(zone))
                    .forEach(other -> permillesByPath.merge(
                            Set.of(zone, other), computeMedianPermille(reports, other), Integer::sum));
        });
        return nodesByZone.keySet().stream()
                .filter(zone -> {
                    int minPermille = permillesByPath.entrySet().stream()
                            .filter(path -> !path.getKey().contains(zone))
                            .mapToInt(path -> MIN_RETRANSMISSION_RATIO * path.getValue())
                            .reduce(MIN_RETRANSMISSION_PERMILLE, Math::max);
                    return nodesByZone.keySet().stream()
                            .allMatch(other -> other.equals(zone)
                                    || permillesByPath.getOrDefault(Set.of(zone, other), 0) >= minPermille);
                })
                .findFirst();
    }

    private static int computeMedianPermille(List<NodeReport> reports, String zone) {
        return reports.stream()
                .mapToInt(report -> report.getRetransmissionPermille(zone))
                .sorted()
                .toArray()[reports.size() / 2];
    }
}
