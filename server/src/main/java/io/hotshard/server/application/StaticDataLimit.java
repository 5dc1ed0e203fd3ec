package io.hotshard.server.application;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the growth of a jar's static data at a third of the heap. One thread of the process watches the old generation, and then
 * refuses the reads of the fields that have grown. Only the functions that use those fields fail.
 */
public final class StaticDataLimit {
    private static final Logger LOGGER = LoggerFactory.getLogger(StaticDataLimit.class);
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_GROWTH_BYTES = Runtime.getRuntime().maxMemory() / 3;
    /** A field is refused once it has this part of the limit, and the old generation grows by as much between two estimates. */
    private static final int STEP_DIVISOR = 8;

    private static final Set<StaticFields> WATCHED_FIELDS = Collections.newSetFromMap(new WeakHashMap<>());
    private static final Thread THREAD =
            Thread.ofPlatform().name("static-data-limit").daemon().unstarted(StaticDataLimit::watchOldGeneration);

    private static volatile boolean hasRefusedField;

    private StaticDataLimit() {}

    /** Instrumented code calls it before it reads a field for which {@link StaticFields#canAccumulateData} is true. */
    public static void checkField(Class<?> owner, String name) {
        if (hasRefusedField && owner.getClassLoader() instanceof ApplicationClassLoader loader) {
            loader.getStaticFields().checkField(owner, name);
        }
    }

    static synchronized void watchFields(StaticFields fields) {
        if (THREAD.getState() == Thread.State.NEW) {
            THREAD.start();
        }
        WATCHED_FIELDS.add(fields);
    }

    /** An estimate can be far too high, so isHeapFull must confirm it. */
    static void enforceLimit(StaticFields fields, long maxGrowthBytes, BooleanSupplier isHeapFull) {
        Map<Field, Long> growthBytesByField = fields.estimateGrowthBytes();
        if (growthBytesByField.values().stream().mapToLong(Long::longValue).sum() <= maxGrowthBytes) {
            return;
        }
        long minRefusedBytes = Math.min(maxGrowthBytes / STEP_DIVISOR, Collections.max(growthBytesByField.values()));
        growthBytesByField
                .entrySet()
                .removeIf(entry -> entry.getValue() < minRefusedBytes || fields.isRefused(entry.getKey()));
        if (!growthBytesByField.isEmpty() && isHeapFull.getAsBoolean()) {
            hasRefusedField = true;
            growthBytesByField.forEach((field, growthBytes) -> {
                fields.refuseField(field);
                LOGGER.error("{}: estimatedBytes={}", StaticFields.describeRefusal(field), growthBytes);
            });
        }
    }

    private static synchronized List<StaticFields> listWatchedFields() {
        return List.copyOf(WATCHED_FIELDS);
    }

    private static void watchOldGeneration() {
        // The young generation's pools have no threshold.
        List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .toList();
        long inspectedBytes = 0;
        while (true) {
            LockSupport.parkNanos(POLL_INTERVAL_NS);
            long usedBytes = sumUsedBytes(pools);
            inspectedBytes = Math.min(inspectedBytes, usedBytes);
            if (usedBytes > MAX_GROWTH_BYTES && usedBytes - inspectedBytes > MAX_GROWTH_BYTES / STEP_DIVISOR) {
                inspectedBytes = usedBytes;
                listWatchedFields()
                        .forEach(fields -> enforceLimit(fields, MAX_GROWTH_BYTES, () -> {
                            System.gc();
                            return sumUsedBytes(pools) > MAX_GROWTH_BYTES;
                        }));
            }
        }
    }

    private static long sumUsedBytes(List<MemoryPoolMXBean> pools) {
        return pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }
}
