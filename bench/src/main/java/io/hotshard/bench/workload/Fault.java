package io.hotshard.bench.workload;

import static io.hotshard.bench.workload.Ranges.requireRange;

/**
 * A fault during a run.
 *
 * @param queuedRequestCount if positive, the hot leader's executor is stalled until this many calls wait for it
 * @param pauseMs the duration of a PAUSE, PARTITION or SLOW_DISK, or of the wait for an EXTERNAL fault
 * @param diskDelayMs what SLOW_DISK adds to each disk task
 * @param retryProcessCount the other processes that send the queued writes again, with the same request IDs
 */
public record Fault(
        Action action,
        Target target,
        double atSeconds,
        int queuedRequestCount,
        int pauseMs,
        int diskDelayMs,
        int retryProcessCount) {
    public enum Action {
        NONE,
        KILL,
        PAUSE,
        /** The node exchanges no frame with other nodes, and clients still reach it. */
        PARTITION,
        SLOW_DISK,
        /** Something else stops the hot leader, within pauseMs of atSeconds. */
        EXTERNAL
    }

    public enum Target {
        HOT_LEADER,
        HOT_FOLLOWER,
        /** A node without a replica of the hot shard. In a small cluster, each relays a part of a crowd's calls. */
        RELAY,
        /** The leader of a shard that holds wallets, on another node than the hot leader. */
        WALLET_LEADER,
        /** All replicas of a shard that shares no node with the hot shard. Only for PAUSE. */
        WALLET_SHARD,
        /** Every node in the hot leader's zone. Killed nodes are restarted after pauseMs. */
        HOT_ZONE,
        /** Every node. Killed nodes are restarted at once. */
        ALL_NODES
    }

    public Fault {
        requireRange("queuedRequestCount", queuedRequestCount, 0, 10_000_000);
        requireRange("pauseMs", pauseMs, 1, 60_000);
        requireRange("diskDelayMs", diskDelayMs, 1, 60_000);
        requireRange("retryProcessCount", retryProcessCount, 0, 16);
        if (retryProcessCount > 0 && (queuedRequestCount == 0 || action == Action.EXTERNAL)) {
            throw new IllegalArgumentException("retryProcessCount=" + retryProcessCount
                    + " needs a positive queuedRequestCount, and another action than " + Action.EXTERNAL);
        }
        if (action != Action.PAUSE && action != Action.NONE && target == Target.WALLET_SHARD) {
            throw new IllegalArgumentException("target=" + target + " needs action=" + Action.PAUSE);
        }
    }

    public boolean isEnabled() {
        return action != Action.NONE;
    }

    /** Returns whether the benchmark itself injects the fault, which needs a local cluster. */
    public boolean isLocal() {
        return isEnabled() && action != Action.EXTERNAL;
    }
}
