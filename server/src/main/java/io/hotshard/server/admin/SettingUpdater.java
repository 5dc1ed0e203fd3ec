package io.hotshard.server.admin;

import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/** Changes one of the directory's settings by compare-and-set, and waits for the nodes. Methods block. */
public record SettingUpdater(AdminClient admin) {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration CONFLICT_DELAY = Duration.ofMillis(200);
    private static final Duration CACHE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CACHE_POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_CONFLICT_COUNT = 10;

    /** Computes the new value of a setting. After a concurrent change, it runs again with the newer state. */
    @FunctionalInterface
    public interface Change {
        byte[] computeValue(ClusterState state) throws IOException;
    }

    /** Returns once all live nodes have applied the value. The result names the other nodes, and those that a restart would revert. */
    public List<Integer> updateSetting(String name, Change change) throws IOException {
        return listPendingNodeIds(applySetting(name, change));
    }

    /** Returns the version of a state that has the value, once all live nodes have applied it. */
    public long applySetting(String name, Change change) throws IOException {
        long stateVersion = storeValue(name, change);
        admin.waitForState(
                state -> {
                    SettingRecord setting = state.findSetting(name);
                    return state.getVersion() >= stateVersion && setting != null && setting.applied();
                },
                TIMEOUT);
        return stateVersion;
    }

    /** Returns the nodes that lack stateVersion, and those that a restart would revert to an earlier one. */
    public List<Integer> listPendingNodeIds(long stateVersion) throws IOException {
        ClusterSurvey survey = admin.surveyCluster();
        long deadlineNs = System.nanoTime() + CACHE_TIMEOUT.toNanos();
        return survey.status().nodes().stream()
                .map(ClusterStatus.NodeSummary::nodeId)
                .filter(nodeId -> {
                    NodeStatus report = survey.reportsByNodeId().get(nodeId);
                    return report == null
                            || report.directoryVersion() < stateVersion
                            || !waitUntilCached(report, stateVersion, deadlineNs);
                })
                .toList();
    }

    /** Returns whether the node of report has stateVersion, and keeps it after a restart. */
    public static boolean hasStoredState(NodeStatus report, long stateVersion) {
        return report.directoryVersion() >= stateVersion
                && Objects.requireNonNullElse(report.cachedDirectoryVersion(), stateVersion) >= stateVersion;
    }

    /** Returns false if the node of report has not stored stateVersion by deadlineNs, as with a full disk. */
    private boolean waitUntilCached(NodeStatus report, long stateVersion, long deadlineNs) {
        NodeStatus latest = report;
        try {
            // Another node can have used up the time, so each is asked again at least once.
            for (int pollCount = 0; !hasStoredState(latest, stateVersion); pollCount++) {
                if (pollCount > 0 && System.nanoTime() - deadlineNs > 0) {
                    return false;
                }
                LockSupport.parkNanos(CACHE_POLL_INTERVAL.toNanos());
                latest = admin.getNodeStatus(report.nodeId());
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private long storeValue(String name, Change change) throws IOException {
        ClusterState state = admin.getClusterState();
        for (int conflictCount = 0; ; conflictCount++) {
            SettingRecord current = state.findSetting(name);
            long expectedVersion = current == null ? 0 : current.version();
            byte[] value = change.computeValue(state);
            try {
                return admin.submitCommand(new Command.PutSetting(name, value, expectedVersion));
            } catch (IOException e) {
                // The controller's state reaches the nodes, which report it, a little later.
                LockSupport.parkNanos(CONFLICT_DELAY.toNanos());
                state = admin.getClusterState();
                SettingRecord latest = state.findSetting(name);
                if (latest != null && Arrays.equals(latest.value(), value)) {
                    return state.getVersion();
                }
                if (conflictCount == MAX_CONFLICT_COUNT || latest == null || latest.version() == expectedVersion) {
                    throw e;
                }
            }
        }
    }
}
