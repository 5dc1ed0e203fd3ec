package io.hotshard.server.admin;

import io.hotshard.server.config.Setting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The values of one setting on the nodes that have reported them. The most common one is first. */
public record SettingValues(String key, List<NodeGroup> groups) {
    private static final int MAX_LISTED_NODE_COUNT = 12;

    /** value is null for a default that follows from the machine. */
    public record NodeGroup(@Nullable Long value, List<Integer> nodeIds) {
        String formatValue() {
            return value == null ? "the machine's default" : value.toString();
        }

        String formatNodes() {
            return nodeIds.size() > MAX_LISTED_NODE_COUNT ? nodeIds.size() + " nodes" : "nodes " + nodeIds;
        }
    }

    public static SettingValues collectValues(Setting setting, Map<Integer, NodeStatus> reportsByNodeId) {
        Optional<Long> defaultValue =
                setting.hasMachineDefault() ? Optional.empty() : Optional.of(setting.getDefaultValue());
        Map<Optional<Long>, List<Integer>> nodeIdsByValue = new LinkedHashMap<>();
        new TreeMap<>(reportsByNodeId).forEach((nodeId, report) -> {
            if (report.settings() != null) {
                Optional<Long> value = Optional.ofNullable(report.settings().get(setting.getKey()))
                        .or(() -> defaultValue);
                nodeIdsByValue.computeIfAbsent(value, _ -> new ArrayList<>()).add(nodeId);
            }
        });
        return new SettingValues(
                setting.getKey(),
                nodeIdsByValue.entrySet().stream()
                        .map(entry -> new NodeGroup(entry.getKey().orElse(null), entry.getValue()))
                        .sorted(Comparator.comparingInt(
                                group -> -group.nodeIds().size()))
                        .toList());
    }

    static List<SettingValues> listDifferences(Map<Integer, NodeStatus> reportsByNodeId) {
        return Arrays.stream(Setting.values())
                .map(setting -> collectValues(setting, reportsByNodeId))
                .filter(values -> values.groups.size() > 1)
                .toList();
    }

    /** Names the nodes only if they differ. */
    public String formatValues() {
        return groups.stream()
                .map(group -> group.formatValue() + (groups.size() == 1 ? "" : " on " + group.formatNodes()))
                .collect(Collectors.joining("; "));
    }
}
