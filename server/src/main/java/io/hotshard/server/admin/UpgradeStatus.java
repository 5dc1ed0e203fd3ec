package io.hotshard.server.admin;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The releases of all nodes that are not removed.
 *
 * @param clusterVersion the highest version that a reachable node uses
 * @param latestVersion the highest version that a reachable node supports
 */
public record UpgradeStatus(
        int clusterVersion, int latestVersion, List<ReleaseGroup> releases, List<Integer> unreachableNodeIds) {
    /** The nodes that run one release with one active version. */
    public record ReleaseGroup(String release, ClusterVersions clusterVersions, List<Integer> nodeIds) {}

    /** Throws IOException if no node has reported its versions. */
    public static UpgradeStatus assessSurvey(ClusterSurvey survey) throws IOException {
        Map<List<Object>, ReleaseGroup> groups = new LinkedHashMap<>();
        List<Integer> unreachableNodeIds = new ArrayList<>();
        for (NodeSummary node : survey.status().nodes()) {
            NodeStatus report = survey.reportsByNodeId().get(node.nodeId());
            String release = report == null ? null : report.release();
            ClusterVersions versions = report == null ? null : report.clusterVersions();
            if (release == null || versions == null) {
                unreachableNodeIds.add(node.nodeId());
            } else {
                groups.computeIfAbsent(
                                List.of(release, versions), _ -> new ReleaseGroup(release, versions, new ArrayList<>()))
                        .nodeIds()
                        .add(node.nodeId());
            }
        }
        if (groups.isEmpty()) {
            throw new IOException("no node of release 0.4.0 or later answered; see 'hotshard status'");
        }
        List<ReleaseGroup> releases = groups.values().stream()
                .sorted(Comparator.comparingInt(group -> group.clusterVersions().latest()))
                .toList();
        int clusterVersion = releases.stream()
                .mapToInt(group -> group.clusterVersions().active())
                .max()
                .orElseThrow();
        return new UpgradeStatus(
                clusterVersion, releases.getLast().clusterVersions().latest(), releases, unreachableNodeIds);
    }

    /** Returns why the cluster cannot be finalized to latestVersion, or null. */
    public @Nullable String findObstacle() {
        List<Integer> outdatedNodeIds = releases.stream()
                .filter(group -> !group.clusterVersions().supportsVersion(latestVersion))
                .flatMap(group -> group.nodeIds().stream())
                .toList();
        if (!outdatedNodeIds.isEmpty()) {
            return "nodes " + outdatedNodeIds + " do not support cluster version " + latestVersion + "; upgrade them";
        }
        return unreachableNodeIds.isEmpty()
                ? null
                : "nodes " + unreachableNodeIds
                        + " are unreachable, so their releases are unknown; start them, or run 'hotshard remove-node'";
    }
}
