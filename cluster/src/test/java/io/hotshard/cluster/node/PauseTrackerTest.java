package io.hotshard.cluster.node;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionPause;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.protocol.ClusterVersions;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Version 1 is paused, and then withdrawn by the rollback to version 2. */
final class PauseTrackerTest {
    private record EmptyApplication(List<Table<?>> getTables, List<TransactionFunction<?, ?>> getFunctions)
            implements Application {}

    private static final Set<String> NAMES = Set.of("pay");
    private static final SettingRecord PAUSE = createSetting(1, NAMES);
    private static final SettingRecord RESUME = createSetting(2, Set.of());
    private static final ClusterState PAUSED_STATE = createState(1, PAUSE);
    private static final ClusterState RESUMED_STATE = createState(2, RESUME);

    @Test
    void keepsPauseUntilRollbackIsLoaded() {
        PauseTracker tracker = new PauseTracker(PAUSED_STATE);
        assertEquals(new FunctionPause(1, NAMES), computePause(tracker, 1, PAUSED_STATE));

        tracker.receiveSetting(RESUME);

        assertEquals(new FunctionPause(1, NAMES), computePause(tracker, 1, RESUMED_STATE));
        assertEquals(new FunctionPause(2, Set.of()), computePause(tracker, 2, RESUMED_STATE));
    }

    @Test
    void keepsPauseWhileRollbackIsOnlyStaged() {
        PauseTracker tracker = new PauseTracker(PAUSED_STATE);
        computePause(tracker, 1, PAUSED_STATE);
        Deployment staging = Deployment.createRunning(1, createRelease(1), null).stageRelease(createRelease(2), null);

        tracker.receiveSetting(RESUME);

        assertEquals(new FunctionPause(2, NAMES), computePause(tracker, 1, createState(staging, RESUME)));
        assertEquals(new FunctionPause(2, NAMES), computePause(tracker, 1, RESUMED_STATE));
        assertEquals(new FunctionPause(2, Set.of()), computePause(tracker, 2, RESUMED_STATE));
    }

    @Test
    void executesNothingAfterRestartUntilRollbackIsLoaded() {
        PauseTracker tracker = new PauseTracker(RESUMED_STATE);
        tracker.receiveSetting(RESUME);

        for (int clusterVersion : List.of(ClusterVersions.V2, ClusterVersions.V3)) {
            assertEquals(
                    FunctionPause.UNKNOWN_REVISION,
                    tracker.applyPause(createCatalog(1), RESUMED_STATE, clusterVersion)
                            .getPause()
                            .revision());
        }
        assertEquals(new FunctionPause(2, Set.of()), computePause(tracker, 2, RESUMED_STATE));
    }

    @Test
    void pausesOutdatedCatalogAtOnce() {
        PauseTracker tracker = new PauseTracker(ClusterState.EMPTY);

        tracker.receiveSetting(PAUSE);

        assertEquals(new FunctionPause(0, NAMES), computePause(tracker, 0, PAUSED_STATE));
    }

    @Test
    void givesShardsNoRevisionBeforeClusterVersion3() {
        PauseTracker tracker = new PauseTracker(PAUSED_STATE);

        assertEquals(
                new FunctionPause(0, NAMES),
                tracker.applyPause(createCatalog(1), PAUSED_STATE, ClusterVersions.V2)
                        .getPause());
        assertEquals(new FunctionPause(1, NAMES), computePause(tracker, 1, PAUSED_STATE));
    }

    @Test
    void changesValueOnlyToReachLoggedRevision() {
        assertArrayEquals(RESUME.value(), PausedFunctions.encodeNames(Set.of(), RESUMED_STATE, 2));

        byte[] value = PausedFunctions.encodeNames(Set.of(), RESUMED_STATE, 3);

        assertFalse(Arrays.equals(RESUME.value(), value));
        assertEquals(Set.of(), PausedFunctions.decodeNames(value));
    }

    private static FunctionPause computePause(PauseTracker tracker, long version, ClusterState state) {
        return tracker.applyPause(createCatalog(version), state, ClusterVersions.V3)
                .getPause();
    }

    private static Catalog createCatalog(long version) {
        return new Catalog(new EmptyApplication(List.of(), List.of()), version, FunctionMonitor.NONE);
    }

    private static SettingRecord createSetting(long revision, Set<String> names) {
        return new SettingRecord(PausedFunctions.SETTING_NAME, revision, PausedFunctions.encodeNames(names), false);
    }

    private static ClusterState createState(long version, SettingRecord pause) {
        return createState(Deployment.createRunning(version, createRelease(version), null), pause);
    }

    private static Release createRelease(long version) {
        return new Release(version, "id", null, Release.Origin.COMMAND, new Blob(List.of()), 0, 1);
    }

    private static ClusterState createState(Deployment current, SettingRecord pause) {
        long version = current.revision();
        byte[] deployment = Documents.encodeJson(current);
        List<SettingRecord> settings =
                List.of(new SettingRecord(Deployment.SETTING_NAME, version, deployment, true), pause);
        return ClusterState.EMPTY.applyDelta(new StateDelta(0, version, List.of(), List.of(), settings));
    }
}
