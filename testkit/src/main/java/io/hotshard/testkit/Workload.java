package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.FunctionMonitor;
import java.util.List;

/** The requests and invariants of one simulation. A workload knows nothing about faults. */
public interface Workload {
    Application getApplication();

    /** Returns the application that a simulated deploy installs as version, which is -1 on a node that has none. */
    default Application getApplication(long version) {
        return getApplication();
    }

    /** Returns whether the invariants can be checked although some requests expire with an unknown outcome. */
    default boolean allowsExpiredRequests() {
        return false;
    }

    /** Returns whether the invariants hold with wrong clocks on a majority of a shard's replicas. */
    default boolean allowsWrongClocks() {
        return false;
    }

    default FunctionMonitor getMonitor() {
        return FunctionMonitor.NONE;
    }

    /** Creates the initial data, before any fault. */
    default void loadData(Requests requests) {}

    /** Submits the next request. */
    void submitRequest(Requests requests);

    /**
     * Throws AssertionError if an invariant is violated. The faults have ended, all requests have completed, and the
     * calls scheduled up to {@link Simulation#SCHEDULED_CALL_HORIZON_MS} ahead have run.
     */
    void checkInvariants(Requests requests);

    /** Returns whether some seeds should take backups, for {@link #checkBackup}. */
    default boolean checksBackups() {
        return false;
    }

    /**
     * Throws AssertionError unless content is consistent, and has every write that was acknowledged before its start. It
     * runs after {@link #checkInvariants}.
     */
    default void checkBackup(BackupContent content) {}

    /** Throws AssertionError unless a read could have returned each of states. It runs after {@link #checkInvariants}. */
    default void checkFeedStates(List<FeedState> states) {}

    /** Can make further calls to a cluster that was restored from a backup, and runs the first version. It runs last. */
    default void checkRestoredCluster(Requests requests) {}
}
