package io.hotshard.server.admin;

import java.time.Duration;

/** The HTTP paths for operators. Each addresses the node that receives it. */
public final class AdminPaths {
    public static final String PREFIX = "/v1/admin/";
    public static final String STATUS = "/v1/admin/status";
    public static final String CHANGES = "/v1/admin/changes";

    /** A query parameter of STATUS, with which the node first tests its connections to the other replicas of its shards. */
    public static final String AWAIT_PROBES_PARAMETER = "awaitProbes";

    /** Bounds that test. A node of release 0.4.0 answers a probe within 2 s. */
    public static final Duration PROBE_TIMEOUT = Duration.ofMillis(2_500);

    public static final String CONSOLE_SNAPSHOT = "/v1/console/snapshot";
    public static final String VERDICT = "/v1/admin/verdict";
    public static final String CLUSTER_STATE = "/v1/admin/cluster-state";
    /** Answers 200 if the node knows that the tokens are those of init, and otherwise 409. */
    public static final String INITIAL_TOKENS = "/v1/admin/initial-tokens";

    /** Followed by the name of a command's type. The node forwards the command to the controller. */
    public static final String COMMANDS = "/v1/admin/commands/";

    public static final String STALL_EXECUTOR = "/v1/admin/stall-executor";
    public static final String PARTITION_NODE = "/v1/admin/partition-node";
    public static final String SLOW_DISK = "/v1/admin/slow-disk";
    public static final String DELAY_NETWORK = "/v1/admin/delay-network";
    public static final String FORCE_VERIFICATION = "/v1/admin/force-verification";
    public static final String ADOPT_VOTERS = "/v1/admin/adopt-voters";
    public static final String CANCEL_FORCED_VERIFICATION = "/v1/admin/cancel-forced-verification";
    public static final String ABANDON_REPLICA = "/v1/admin/abandon-replica";
    public static final String ACCEPT_DATA_LOSS = "/v1/admin/accept-data-loss";

    /** Takes shardId, which the node must lead. */
    public static final String RESET_EXPIRY_FLOOR = "/v1/admin/reset-expiry-floor";

    public static final String WAIVE_VOTERS = "/v1/admin/waive-voters";
    public static final String WAIVE_WITNESSES = "/v1/admin/waive-witnesses";
    /** Followed by a shard ID. */
    public static final String BACKUP = "/v1/admin/backup/";

    private AdminPaths() {}
}
