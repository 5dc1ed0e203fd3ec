package io.hotshard.cluster.tree;

import java.util.List;

/**
 * The aggregate of a subtree's live nodes.
 *
 * @param minVersion the lowest version of the cluster state among them
 * @param pendingSettings the names of the settings that one of them knows but has not applied
 */
public record Summary(List<Integer> liveNodeIds, long minVersion, List<String> pendingSettings) {
    static Summary mergeSummaries(List<Summary> parts) {
        return new Summary(
                parts.stream().flatMap(part -> part.liveNodeIds.stream()).toList(),
                parts.stream().mapToLong(Summary::minVersion).min().orElse(0),
                parts.stream()
                        .flatMap(part -> part.pendingSettings.stream())
                        .distinct()
                        .toList());
    }
}
