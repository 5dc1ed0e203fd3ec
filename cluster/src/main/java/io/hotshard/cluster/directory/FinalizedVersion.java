package io.hotshard.cluster.directory;

import io.hotshard.protocol.ClusterVersions;
import java.nio.charset.StandardCharsets;

/** The setting by which the directory raises the {@link ClusterVersions cluster version}. Its value is a decimal number. */
public final class FinalizedVersion {
    public static final String SETTING_NAME = "cluster-version";

    private FinalizedVersion() {}

    public static byte[] encodeVersion(int version) {
        return String.valueOf(version).getBytes(StandardCharsets.US_ASCII);
    }

    /** Returns V1 for a cluster that was never finalized, although it can have been created with a later version. */
    public static int readVersion(ClusterState state) {
        SettingRecord setting = state.findSetting(SETTING_NAME);
        return setting == null ? ClusterVersions.V1 : decodeVersion(setting.value());
    }

    /** Throws IllegalArgumentException for a value that lowers the version, or that would stop this release's nodes. */
    public static void validateChange(ClusterState state, byte[] value) {
        int version = decodeVersion(value);
        if (version < readVersion(state) || !ClusterVersions.SUPPORTED.supportsVersion(version)) {
            throw new IllegalArgumentException("clusterVersion=" + version + " must be at least " + readVersion(state)
                    + ", and the controller supports " + ClusterVersions.SUPPORTED.formatRange());
        }
    }

    private static int decodeVersion(byte[] value) {
        return Integer.parseInt(new String(value, StandardCharsets.US_ASCII));
    }
}
