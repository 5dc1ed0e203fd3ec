package io.hotshard.cluster.node;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionPause;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.protocol.ClusterVersions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which functions a node's catalog pauses. A pause applies at once. A resume can follow a rollback, so it applies
 * only to a catalog that is as new as the cluster state's deployment. Not thread-safe.
 */
final class PauseTracker {
    private FunctionPause pause = FunctionPause.NONE;
    /** The newest setting, until the catalog is new enough for it. */
    private @Nullable SettingRecord pendingSetting;

    /** cachedState does not tell what an earlier setting has paused, so an outdated catalog executes nothing. */
    PauseTracker(ClusterState cachedState) {
        pendingSetting = cachedState.findSetting(PausedFunctions.SETTING_NAME);
        if (pendingSetting != null) {
            pause = new FunctionPause(FunctionPause.UNKNOWN_REVISION, Set.of());
        }
    }

    void receiveSetting(SettingRecord setting) {
        Set<String> names = PausedFunctions.decodeNames(setting.value());
        names.addAll(pause.functionNames());
        pause = new FunctionPause(pause.revision(), names);
        pendingSetting = setting;
    }

    /** state is at least as new as the last setting. Shards log no revision before {@link ClusterVersions#V3}. */
    Catalog applyPause(Catalog release, ClusterState state, int clusterVersion) {
        if (pendingSetting != null && isCurrent(release, state)) {
            pause = new FunctionPause(pendingSetting.version(), PausedFunctions.decodeNames(pendingSetting.value()));
            pendingSetting = null;
        }
        return release.withPause(
                clusterVersion >= ClusterVersions.V3
                        ? pause
                        : new FunctionPause(Math.min(pause.revision(), 0), pause.functionNames()));
    }

    private static boolean isCurrent(Catalog release, ClusterState state) {
        Deployment deployment = Deployment.findInState(state);
        return release.getVersion()
                >= (deployment == null ? 0 : deployment.engines().version());
    }
}
