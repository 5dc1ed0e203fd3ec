package io.hotshard.cluster.directory;

import io.hotshard.protocol.NodeZones;
import java.nio.charset.StandardCharsets;

/** The setting that names the one zone, if any, whose nodes neither lead nor relay while others can. */
public final class AvoidedZone {
    public static final String SETTING_NAME = "avoided-zone";

    /** The setting in which the controller records the last zone that has failed. */
    public static final String OUTAGE_SETTING_NAME = "zone-outage";

    private AvoidedZone() {}

    /** Returns {@link NodeZones#UNNAMED} if no zone is avoided. */
    public static String getZone(ClusterState state) {
        SettingRecord setting = state.findSetting(SETTING_NAME);
        return setting == null ? NodeZones.UNNAMED : new String(setting.value(), StandardCharsets.UTF_8);
    }

    public static boolean containsNode(ClusterState state, int nodeId) {
        NodeRecord node = state.findNode(nodeId);
        return node != null && node.zone().equals(getZone(state));
    }
}
