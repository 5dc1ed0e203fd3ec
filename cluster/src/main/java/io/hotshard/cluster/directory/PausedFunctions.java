package io.hotshard.cluster.directory;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/** The directory's setting that names the functions that execute no call, one on each line. */
public final class PausedFunctions {
    public static final String SETTING_NAME = "paused-functions";

    private PausedFunctions() {}

    /** Returns the names in alphabetical order. */
    public static Set<String> readNames(ClusterState state) {
        SettingRecord setting = state.findSetting(SETTING_NAME);
        return setting == null ? new TreeSet<>() : decodeNames(setting.value());
    }

    public static Set<String> decodeNames(byte[] value) {
        return new TreeSet<>(new String(value, StandardCharsets.UTF_8)
                .lines()
                .filter(line -> !line.isEmpty())
                .toList());
    }

    /** Below minRevision, the value differs from that of state, since the directory gives an equal one no new revision. */
    public static byte[] encodeNames(Set<String> names, ClusterState state, long minRevision) {
        SettingRecord current = state.findSetting(SETTING_NAME);
        byte[] value = encodeNames(names);
        if (current == null || current.version() >= minRevision || !Arrays.equals(value, current.value())) {
            return value;
        }
        byte[] paddedValue = Arrays.copyOf(value, value.length + 1);
        paddedValue[value.length] = '\n';
        return paddedValue;
    }

    public static byte[] encodeNames(Set<String> names) {
        return String.join("\n", new TreeSet<>(names)).getBytes(StandardCharsets.UTF_8);
    }
}
