package io.hotshard.server.config;

import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The directory's record of the settings that override node.json on all nodes. values is by {@link Setting} key. */
public record ClusterSettings(int formatVersion, Map<String, Long> values) {
    public static final String SETTING_NAME = "settings";
    private static final int FORMAT_VERSION = 1;

    /** Throws ConfigurationException unless each key is cluster-wide, and its value in range. */
    public ClusterSettings {
        values = new TreeMap<>(values);
        values.keySet().forEach(ClusterSettings::requireClusterWide);
        Setting.validateSettings(values);
    }

    public static ClusterSettings readSettings(ClusterState state) throws IOException {
        SettingRecord setting = state.findSetting(SETTING_NAME);
        return setting == null
                ? new ClusterSettings(FORMAT_VERSION, Map.of())
                : Documents.decodeJson(setting.value(), ClusterSettings.class, FORMAT_VERSION, FORMAT_VERSION);
    }

    public ClusterSettings withValues(Map<String, Long> newValues) {
        Map<String, Long> merged = new TreeMap<>(values);
        merged.putAll(newValues);
        return new ClusterSettings(formatVersion, merged);
    }

    public ClusterSettings withoutKeys(List<String> keys) {
        keys.forEach(ClusterSettings::requireClusterWide);
        Map<String, Long> remaining = new TreeMap<>(values);
        keys.forEach(remaining::remove);
        return new ClusterSettings(formatVersion, remaining);
    }

    private static void requireClusterWide(String key) {
        List<String> keys = Arrays.stream(Setting.values())
                .filter(Setting::isClusterWide)
                .map(Setting::getKey)
                .toList();
        if (!keys.contains(key)) {
            boolean isKnown = Arrays.stream(Setting.values())
                    .anyMatch(setting -> setting.getKey().equals(key));
            throw new ConfigurationException(
                    isKnown
                            ? "setting " + key + " belongs to each node; change it in node.json, and restart the node"
                            : "setting " + key + " is unknown; use one of " + keys);
        }
    }
}
