package io.hotshard.bench.scenario;

import static io.hotshard.bench.workload.Ranges.requireRange;

import io.hotshard.bench.measurement.FaultPeriod;

/**
 * A fault that each target's host applies to its own node. That of the hot leader waits for the workload's
 * fault.queuedRequestCount.
 *
 * @param durationSeconds how long the node stays down, or waits for the operator's part of the fault
 */
public record ScheduledFault(Action action, FaultTarget target, int atSeconds, int durationSeconds) {
    static final int RECOVERY_SECONDS = (int) (FaultPeriod.RECOVERY_US / 1_000_000);
    private static final int ZONE_RECOVERY_SECONDS = 10;

    public enum Action {
        /** SIGKILL, and a restart. */
        KILL,
        /** SIGSTOP, and SIGCONT. */
        PAUSE,
        /** SIGSTOP fixes the instant. The operator then cuts the power, and starts the host's command again. */
        POWER_LOSS,
        /** SIGSTOP fixes the instant. The operator then destroys the machine. */
        DESTROY
    }

    public ScheduledFault {
        requireRange("durationSeconds", durationSeconds, 0, 60);
    }

    /** Returns whether second is one of those after the fault that the rates and latencies exclude. */
    boolean isInRecovery(int second) {
        return second >= atSeconds
                && second < atSeconds + (target == FaultTarget.HOT_ZONE ? ZONE_RECOVERY_SECONDS : RECOVERY_SECONDS);
    }
}
