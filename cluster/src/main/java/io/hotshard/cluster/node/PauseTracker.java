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
        if (pendingSetting != null) {
            applySetting(pendingSetting, release.getVersion(), Deployment.findInState(state));
        }
        return release.withPause(
                clusterVersion >= ClusterVersions.V3
                        ? pause
                        : new FunctionPause(Math.min(pause.revision(), 0), pause.functionNames()));
    }

    /** While a release is staged, the shards get the revision, so that they serve and confirm it, but nothing resumes. */
    private void applySetting(SettingRecord setting, long catalogVersion, @Nullable Deployment deployment) {
        if (catalogVersion < (deployment == null ? 0 : deployment.engines().version())) {
            return;
        }
        Set<String> names = PausedFunctions.decodeNames(setting.value());
        if (deployment != null && catalogVersion < deployment.staged().version()) {
            names.addAll(pause.functionNames());
        } else {
            pendingSetting = null;
        }
        pause = new FunctionPause(setting.version(), names);
    }
}
