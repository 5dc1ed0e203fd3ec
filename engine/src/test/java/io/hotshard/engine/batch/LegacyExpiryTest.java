package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.OffHeapRowStore;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Data of system schema 2, whose results have all expired, is first opened with clocks that are an hour behind. */
final class LegacyExpiryTest {
    private static final long RETENTION_MS = 5_000;
    private static final long HOUR_MS = 3_600_000;
    private static final long CREATION_TIME_MS = IdCounter.MAX_ORIGIN_MS + 1000 * HOUR_MS;
    private static final long UPGRADE_TIME_MS = CREATION_TIME_MS + 10 * HOUR_MS;
    private static final long LEGACY_FLOOR_MS = UPGRADE_TIME_MS - RETENTION_MS;
    private static final long EXECUTED_TIMESTAMP_MS = LEGACY_FLOOR_MS - 10_000;
    private static final long PARTITION_HASH = 1;
    private static final ShardRange ALL_HASHES = new ShardRange(Long.MIN_VALUE, Long.MAX_VALUE, 1);

    @AutoClose
    private OffHeapRowStore rows = new OffHeapRowStore();

    private EffectWriter effects = new EffectWriter(rows, null, _ -> {}, () -> SchemaLineage.EMPTY);
    private ShardMetadata metadata;
    private long retentionMs = RETENTION_MS;
    private long elapsedMs;
    private long clockOffsetMs = -HOUR_MS;

    @ParameterizedTest(name = "isRestore={0}, changesLeader={1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void keepsIdExpiredAfterCorrection(boolean isRestore, boolean changesLeader) {
        openLegacyData(isRestore);
        advanceTime(70_000);
        assertNeedsReset();
        clockOffsetMs = 0;
        if (changesLeader) {
            metadata.writeRow(effects);
            startTerm();
        }
        advanceTime(1);

        assertTrue(metadata.observeExpiry(PARTITION_HASH, EXECUTED_TIMESTAMP_MS));
        assertAdmitsNewId();
    }

    @ParameterizedTest(name = "isBackup={0}, transferCount={1}")
    @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
    void keepsIdExpiredIfRangeIsTransferredBeforeCorrection(boolean isBackup, int transferCount) {
        openLegacyData(false);
        for (int count = 0; count < transferCount; count++) {
            transferToNewShard(isBackup);
            advanceTime(70_000);
            assertNeedsReset();
            assertFalse(metadata.observeExpiry(PARTITION_HASH + 1, getClockTimeMs()));
            metadata.recordResult(getClockTimeMs());
        }
        long storedTimestampMs = getClockTimeMs();
        metadata.writeRow(effects);
        startTerm();
        clockOffsetMs = 0;
        advanceTime(1);

        assertTrue(metadata.observeExpiry(PARTITION_HASH, EXECUTED_TIMESTAMP_MS));
        assertAdmitsNewId();
        assertFalse(metadata.observeExpiry(PARTITION_HASH + 1, storedTimestampMs), "outside the transferred range");
    }

    @Test
    void keepsIdExpiredWhileClocksStayBehind() {
        openLegacyData(false);
        advanceTime(EXECUTED_TIMESTAMP_MS - getClockTimeMs());

        assertTrue(metadata.observeExpiry(PARTITION_HASH, EXECUTED_TIMESTAMP_MS));
    }

    @ParameterizedTest(name = "isRestore={0}, isMoved={1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void keepsIdExpiredIfClocksStepBackAfterCorrection(boolean isRestore, boolean isMoved) {
        openLegacyData(isRestore);
        if (isMoved) {
            transferToNewShard(false);
        }
        advanceTime(70_000);
        metadata.recordResult(getClockTimeMs());
        clockOffsetMs = 0;
        advanceTime(1);
        metadata.writeRow(effects);
        // The quorum's time is behind, and one clock stays correct.
        metadata = new ShardMetadata(rows, createEmptyResults(), CREATION_TIME_MS, RETENTION_MS, () -> UPGRADE_TIME_MS);
        clockOffsetMs = -HOUR_MS;
        advanceTime(1);

        assertTrue(metadata.observeExpiry(PARTITION_HASH, EXECUTED_TIMESTAMP_MS));
    }

    @Test
    void keepsIdExpiredTwoMinutesAfterCorrection() {
        retentionMs = HOUR_MS / 6;
        openLegacyData(false);
        assertTrue(isExpiredTwoMinutesAfterClockStep());
    }

    @Test
    void keepsIdExpiredIfAllClocksFallBehindAgain() {
        openLegacyData(false);
        assertTrue(isExpiredAfterAllClocksStepAheadAndBack());
    }

    @ParameterizedTest(name = "isRestore={0}")
    @CsvSource({"false", "true"})
    void ignoresResetAfterCorrection(boolean isRestore) {
        openLegacyData(isRestore);
        clockOffsetMs = 0;
        advanceTime(1);
        metadata.resetFutureFloor();

        assertTrue(isExpiredAfterAllClocksStepAheadAndBack());
    }

    /** A backup's barrier and a move both wait for the term's first quorum time, and for the batch that is open then. */
    @Test
    void logsLegacyFloorWithFirstQuorumTime() {
        openLegacyData(false);
        assertTrue(metadata.needsLogging());
        metadata.writeRow(effects);

        for (TimeBounds bounds : List.of(ShardMetadata.readTimeBounds(rows), metadata.getTimeBounds(ALL_HASHES))) {
            assertEquals(LEGACY_FLOOR_MS, bounds.expiredTimestamps().findFirstGapMs());
        }
    }

    /** From this test on, the clocks at the upgrade are correct, and LEGACY_FLOOR_MS is wrong. */
    @ParameterizedTest(name = "isRestore={0}, isBackup={1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void keepsResetAndEarlierRefusalsAcrossTermsAndTransfers(boolean isRestore, boolean isBackup) {
        openLegacyData(isRestore);
        long refusedTimestampMs = getClockTimeMs() + ShardMetadata.MAX_ID_LEAD_MS;
        assertTrue(metadata.observeExpiry(PARTITION_HASH, refusedTimestampMs));
        metadata.writeRow(effects);
        metadata.resetFutureFloor();
        assertTrue(metadata.needsLogging());
        metadata.writeRow(effects);
        startTerm();
        transferToNewShard(isBackup);

        assertTrue(metadata.observeExpiry(PARTITION_HASH, refusedTimestampMs));
        advanceTime(ShardMetadata.MAX_ID_LEAD_MS + 1);
        assertAdmitsNewId();
    }

    @ParameterizedTest(name = "isRestore={0}")
    @CsvSource({"false", "true"})
    void keepsResultIfClocksStepAheadBelowWrongFloor(boolean isRestore) {
        openLegacyData(isRestore);
        metadata.resetFutureFloor();
        advanceTime(70_000);
        long storedTimestampMs = getClockTimeMs();
        metadata.recordResult(storedTimestampMs);
        clockOffsetMs += HOUR_MS / 2;
        advanceTime(1);
        assertFalse(metadata.observeExpiry(PARTITION_HASH, storedTimestampMs + 1));
        advanceTime(1);

        assertTrue(metadata.getExpiryFloorMs() <= storedTimestampMs, "the floor has passed the stored result");
    }

    @Test
    void admitsNewIdIfClocksStepAheadBelowWrongFloor() {
        retentionMs = HOUR_MS / 6;
        openLegacyData(false);
        metadata.resetFutureFloor();
        assertFalse(isExpiredTwoMinutesAfterClockStep());
    }

    @Test
    void admitsNewIdAfterCorrectionOfClockStepBelowWrongFloor() {
        openLegacyData(false);
        metadata.resetFutureFloor();
        assertFalse(isExpiredAfterAllClocksStepAheadAndBack());
    }

    private void assertNeedsReset() {
        assertEquals(LEGACY_FLOOR_MS, metadata.getFutureFloorMs());
        assertTrue(metadata.observeExpiry(PARTITION_HASH, getClockTimeMs()));
    }

    private void assertAdmitsNewId() {
        assertEquals(0, metadata.getFutureFloorMs());
        assertFalse(metadata.observeExpiry(PARTITION_HASH, getClockTimeMs()));
    }

    /** The ID has the timestamp that the clocks would read without the step. */
    private boolean isExpiredTwoMinutesAfterClockStep() {
        metadata.writeRow(effects);
        startTerm();
        advanceTime(70_000);
        metadata.recordResult(getClockTimeMs());
        clockOffsetMs = 0;
        advanceTime(120_000);
        return metadata.observeExpiry(PARTITION_HASH, getClockTimeMs() - HOUR_MS);
    }

    /** The ID arrives when the clocks read its timestamp, EXECUTED_TIMESTAMP_MS. */
    private boolean isExpiredAfterAllClocksStepAheadAndBack() {
        for (long offsetMs : new long[] {0, -HOUR_MS}) {
            clockOffsetMs = offsetMs;
            advanceTime(70_000);
            metadata.writeRow(effects);
        }
        advanceTime(EXECUTED_TIMESTAMP_MS - getClockTimeMs());
        return metadata.observeExpiry(PARTITION_HASH, EXECUTED_TIMESTAMP_MS);
    }

    private void openLegacyData(boolean isRestore) {
        if (isRestore) {
            startTerm();
            metadata.inheritBackup(
                    ALL_HASHES, new ShardCounters(UPGRADE_TIME_MS, LEGACY_FLOOR_MS, 1, CREATION_TIME_MS), null, 1);
        } else {
            ByteWriter counters = new ByteWriter();
            for (long value : new long[] {LEGACY_FLOOR_MS, UPGRADE_TIME_MS, 1, 0}) {
                counters.writeLong(value);
            }
            effects.putSystemRow(SystemTables.METADATA, MetadataRows.COUNTERS_KEY, 0, counters);
            startTerm();
        }
        advanceTime(1);
    }

    /** Replaces the shard with a new one that has inherited only PARTITION_HASH. */
    private void transferToNewShard(boolean isBackup) {
        ShardRange range = new ShardRange(PARTITION_HASH, PARTITION_HASH, 1);
        metadata.writeRow(effects);
        ShardCounters counters = ShardMetadata.readCounters(rows, CREATION_TIME_MS);
        TimeBounds bounds = isBackup ? ShardMetadata.readTimeBounds(rows) : metadata.getTimeBounds(range);
        rows.close();
        rows = new OffHeapRowStore();
        effects = new EffectWriter(rows, null, _ -> {}, () -> SchemaLineage.EMPTY);
        startTerm();
        if (isBackup) {
            metadata.inheritBackup(range, counters, bounds, counters.lastId());
        } else {
            metadata.inheritRange(range, bounds, counters.lastId(), counters.idOriginMs());
        }
    }

    private void startTerm() {
        metadata = new ShardMetadata(rows, createEmptyResults(), CREATION_TIME_MS, retentionMs, this::getClockTimeMs);
        advanceTime(0);
    }

    private void advanceTime(long durationMs) {
        elapsedMs += durationMs;
        metadata.advanceTime(getClockTimeMs(), TimeUnit.MILLISECONDS.toNanos(elapsedMs));
    }

    private long getClockTimeMs() {
        return UPGRADE_TIME_MS + elapsedMs + clockOffsetMs;
    }

    private static ResultStore createEmptyResults() {
        return (ResultStore) Proxy.newProxyInstance(
                ResultStore.class.getClassLoader(),
                new Class<?>[] {ResultStore.class},
                (_, method, _) -> switch (method.getName()) {
                    case "hasResultsFrom" -> false;
                    case "getMaxTimestampMs" -> Long.MIN_VALUE;
                    case "lowerExpiryFloor" -> null;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
