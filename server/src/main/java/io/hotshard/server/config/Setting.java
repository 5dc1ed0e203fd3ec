package io.hotshard.server.config;

import io.hotshard.cluster.ChangeRetention;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.NodeOptions;
import io.hotshard.transport.relay.RelayRouter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** The keys of a node's {@code settings} object, with their ranges and defaults. */
public enum Setting {
    EVENT_LOOP_COUNT("eventLoopCount", 1, 64, Setting::computeEventLoopCount),
    LOOP_INTERVAL_US("loopIntervalUs", 0, 4_000, () -> 1_000),
    WARM_UP_MS("warmUpMs", 0, 600_000, () -> 120_000),
    WARM_UP_CALLS("warmUpCalls", 0, 100_000_000, () -> 200_000),
    MAX_CLIENT_CONNECTIONS("maxClientConnections", 1, 1_000_000, () -> 10_000),
    HELLO_TIMEOUT_MS("helloTimeoutMs", 10, 600_000, () -> 5_000),
    DRAIN_TIMEOUT_MS("drainTimeoutMs", 0, 600_000, () -> 1_000),
    /** Off, because a holder of the admin token could otherwise stop a production node. Turn it on for fault tests. */
    FAULT_INJECTION("faultInjection", 0, 1, () -> 0),
    ROW_MEMORY_BYTES("rowMemoryBytes", 1 << 20, Long.MAX_VALUE, Setting::computeRowMemoryBytes),
    RESULT_RETENTION_MS("resultRetentionMs", 1_000, 1L << 40, fromShard(ShardOptions::resultRetentionMs)),
    RESULT_MEMORY_BYTES("resultMemoryBytes", 1 << 20, Long.MAX_VALUE, Setting::computeResultMemoryBytes),
    MAX_QUEUED_BYTES("maxQueuedBytes", 1 << 20, 1 << 28, fromShard(ShardOptions::maxQueuedBytes)),
    MIN_USABLE_DISK_BYTES("minUsableDiskBytes", 0, Long.MAX_VALUE, fromShard(ShardOptions::minUsableDiskBytes)),
    LOG_SEGMENT_BYTES("logSegmentBytes", 1 << 16, 1 << 30, fromShard(ShardOptions::logSegmentBytes)),
    MIN_CHECKPOINT_INTERVAL_BYTES(
            "minCheckpointIntervalBytes", 1 << 16, Long.MAX_VALUE, fromShard(ShardOptions::minCheckpointIntervalBytes)),
    CHANGE_RETENTION_MS("changeRetentionMs", 0, 1L << 40, ChangeRetention.DEFAULT::durationMs),
    CHANGE_RETENTION_BYTES("changeRetentionBytes", 0, Long.MAX_VALUE, ChangeRetention.DEFAULT::maxNodeBytes),
    MAX_LOG_AGE_MS("maxLogAgeMs", 1_000, 1L << 40, ChangeRetention.DEFAULT::maxLogAgeMs),
    BATCH_INTERVAL_US("batchIntervalUs", 0, 8_000, fromShard(ShardOptions::batchIntervalUs)),
    CONTROL_POLL_INTERVAL_MS("controlPollIntervalMs", 50, 2_000, fromControl(ControlOptions::pollIntervalMs)),
    ARBITER_DELAY_MS("arbiterDelayMs", 0, 1L << 40, fromControl(ControlOptions::arbiterDelayMs)),
    REPAIR_DELAY_MS("repairDelayMs", 1_000, 1L << 40, fromControl(ControlOptions::repairDelayMs)),
    BALANCE_DELAY_MS("balanceDelayMs", 0, 1L << 40, fromControl(ControlOptions::balanceDelayMs)),
    HOT_CALLS_PER_SECOND("hotCallsPerSecond", 1_000, 1L << 40, fromControl(ControlOptions::hotCallsPerSecond)),
    ISOLATION_DELAY_MS("isolationDelayMs", 1_000, 1L << 40, fromControl(ControlOptions::isolationDelayMs)),
    RELAY_FRAMES_PER_SECOND("relayFramesPerSecond", 1, Integer.MAX_VALUE, () -> RelayRouter.DEFAULT_FRAMES_PER_SECOND),
    SLOW_LEADER_PERCENT("slowLeaderPercent", 0, 1_000, () -> NodeOptions.DEFAULT_SLOW_LEADER_PERCENT),
    HOT_BORROWER_ROWS_PER_SECOND(
            "hotBorrowerRowsPerSecond", 1, Integer.MAX_VALUE, fromShard(ShardOptions::hotBorrowerRowsPerSecond)),
    ELECTION_TIMEOUT_MS("electionTimeoutMs", 20, 60_000, fromShard(ShardOptions::electionTimeoutMs));

    /** A released node.json can hold these. They have no effect. */
    private static final List<String> IGNORED_KEYS =
            List.of("relayMinNodeCount", "relayMaxLeafCount", "relayFanIn", "connectAllPeers");

    private static final long MIN_RESERVED_MEMORY_BYTES = 1536L << 20;
    private static final long DEFAULT_HEAP_BYTES = 1L << 30;

    private final String key;
    private final long minValue;
    private final long maxValue;

    @SuppressWarnings("ImmutableEnumChecker") // The suppliers are stateless.
    private final LongSupplier defaultValue;

    Setting(String key, long minValue, long maxValue, LongSupplier defaultValue) {
        this.key = key;
        this.minValue = minValue;
        this.maxValue = maxValue;
        this.defaultValue = defaultValue;
    }

    public String getKey() {
        return key;
    }

    /** Returns whether {@link ClusterSettings} can change it on running nodes. */
    public boolean isClusterWide() {
        return switch (this) {
            case DRAIN_TIMEOUT_MS,
                    RESULT_RETENTION_MS,
                    CHANGE_RETENTION_MS,
                    ARBITER_DELAY_MS,
                    REPAIR_DELAY_MS,
                    BALANCE_DELAY_MS,
                    HOT_CALLS_PER_SECOND,
                    ISOLATION_DELAY_MS,
                    SLOW_LEADER_PERCENT,
                    HOT_BORROWER_ROWS_PER_SECOND,
                    ELECTION_TIMEOUT_MS -> true;
            default -> false;
        };
    }

    /** Returns whether its default follows from the machine's cores or memory. */
    public boolean hasMachineDefault() {
        return this == EVENT_LOOP_COUNT || this == ROW_MEMORY_BYTES || this == RESULT_MEMORY_BYTES;
    }

    public long getDefaultValue() {
        return defaultValue.getAsLong();
    }

    long getValue(Map<String, Long> settings) {
        Long value = settings.get(key);
        return value != null ? value : defaultValue.getAsLong();
    }

    /** Throws ConfigurationException unless every key is known and every value is in its range. */
    static void validateSettings(Map<String, Long> settings) {
        List<String> keys = Arrays.stream(values()).map(Setting::getKey).toList();
        settings.forEach((key, value) -> {
            if (IGNORED_KEYS.contains(key)) {
                return;
            }
            if (!keys.contains(key)) {
                throw new ConfigurationException("settings." + key + " is unknown; use one of " + keys);
            }
            Setting setting = values()[keys.indexOf(key)];
            if (value == null || value < setting.minValue || value > setting.maxValue) {
                throw new ConfigurationException("settings." + key + "=" + value + " is out of range; use a value from "
                        + setting.minValue + " to " + setting.maxValue);
            }
        });
    }

    private static LongSupplier fromControl(ToLongFunction<ControlOptions> option) {
        return () -> option.applyAsLong(ControlOptions.createDefault(Long.MAX_VALUE));
    }

    private static LongSupplier fromShard(ToLongFunction<ShardOptions> option) {
        return () -> option.applyAsLong(ShardOptions.createDefault(0, Long.MAX_VALUE));
    }

    /** From three cores on, leaves one to the disk threads, the collector and the kernel. See journal/design/threading.md. */
    private static long computeEventLoopCount() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return coreCount <= 2 ? coreCount : Math.min(coreCount - 1, 8);
    }

    private static long computeRowMemoryBytes() {
        return computeRowMemoryBytes(JvmMemory.readMachineBytes());
    }

    private static long computeResultMemoryBytes() {
        return computeResultMemoryBytes(JvmMemory.readMachineBytes());
    }

    /** The results of four replicas must fit in what the rows, a full heap, the JVM and the sockets leave. */
    static long computeResultMemoryBytes(long machineMemoryBytes) {
        long maxBytes = ShardOptions.createDefault(0, Long.MAX_VALUE).resultMemoryBytes();
        long remainingBytes = MemoryBudget.computeMaxDataBytes(machineMemoryBytes, DEFAULT_HEAP_BYTES)
                - computeRowMemoryBytes(machineMemoryBytes);
        return Math.clamp(Math.min(machineMemoryBytes / 128, remainingBytes / 4), maxBytes / 4, maxBytes);
    }

    /**
     * The JVM and the request results need a fixed amount, and a large machine also keeps a fifth for fragmentation and
     * the page cache. See journal/design/control-plane.md.
     */
    static long computeRowMemoryBytes(long machineMemoryBytes) {
        long reservedBytes = Math.max(MIN_RESERVED_MEMORY_BYTES, machineMemoryBytes / 5);
        return Math.max(machineMemoryBytes - reservedBytes, machineMemoryBytes / 4);
    }
}
