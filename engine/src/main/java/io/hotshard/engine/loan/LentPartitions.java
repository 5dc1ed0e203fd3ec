package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyView;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Samples the partitions that have lent rows, and follows each until it is settled: a batch ends without a loan of it. The
 * change feed delivers a partition's changes only then. If its loans keep overlapping, a gap makes younger calls wait until
 * the partition is settled or the gap times out. See journal/design/feed-and-loans.md.
 */
final class LentPartitions {
    private static final long SAMPLE_INTERVAL_NS = 250_000_000;
    private static final long MIN_GAP_TIMEOUT_NS = 100_000_000;
    private static final long MAX_GAP_TIMEOUT_NS = 3_200_000_000L;
    private static final long MAX_GAP_DELAY_NS = 5_000_000_000L;
    private static final long OVERDUE_DELAY_NS = 1_000_000_000;

    /** A gap lasts about as long as a loan, so this bounds the fraction of time that gaps take. */
    private static final int LOAN_DURATIONS_PER_GAP = 10;

    /** The gap's timestamp from the return of the last row until the end of that batch. */
    private static final long BEFORE_ALL_CALLS = Long.MIN_VALUE;

    private interface LentRowVisitor {
        void visitRow(long partitionHash, int tableId, long loanId);
    }

    /** One period in which a partition is not settled for a consumer of selectedTableIds. */
    static final class Sample {
        final long partitionHash;

        /** The tables in which a row has been lent or requested. */
        final BitSet tableIds = new BitSet();

        /** No row is lent to a call with a higher timestamp. */
        long gapTimestamp = CallTimestamps.NONE;

        private final BitSet selectedTableIds;

        /** A sample of the same partition with other selectedTableIds. */
        private @Nullable Sample next;

        private int lentRowCount;

        /** The lent rows of the loans through lastOldLoanId. No gap can succeed while their borrower is unavailable. */
        private int oldRowCount;

        private long lastOldLoanId;
        private long startNs;

        /** How long the old rows took to return. */
        private long loanDurationNs;

        /** Whether a gap is due, and waits only for a second measurement of loanDurationNs. */
        private boolean isMeasuredAgain;

        private long gapTimeoutNs = MIN_GAP_TIMEOUT_NS;
        private long gapDeadlineNs;
        private boolean isSettled;

        private Sample(long partitionHash, BitSet selectedTableIds) {
            this.partitionHash = partitionHash;
            this.selectedTableIds = selectedTableIds;
        }
    }

    private final Lender lender;
    private final CallTimestamps timestamps;
    private final Long2ObjectHashMap<Sample> samplesByHash = new Long2ObjectHashMap<>();
    private final BitSet allTableIds = new BitSet();
    private final List<Sample> gaps = new ArrayList<>();

    /** The samples whose last lent row has returned in the open batch. */
    private final List<Sample> returnedSamples = new ArrayList<>();

    private long nowNs;
    private long nextSampleNs = Long.MIN_VALUE;

    LentPartitions(Lender lender, CallTimestamps timestamps) {
        this.lender = lender;
        this.timestamps = timestamps;
        allTableIds.set(0, 1 << Byte.SIZE);
    }

    void addLentRow(KeyView key, long loanId) {
        for (Sample sample = samplesByHash.get(key.partitionHash); sample != null; sample = sample.next) {
            if (sample.selectedTableIds.get(key.tableId)) {
                addLentRow(sample, key.tableId, loanId);
            }
        }
    }

    private static void addLentRow(Sample sample, int tableId, long loanId) {
        sample.tableIds.set(tableId);
        sample.lentRowCount++;
        sample.oldRowCount += loanId <= sample.lastOldLoanId ? 1 : 0;
    }

    /** Returns whether a gap now waits only for the end of the open batch. */
    boolean removeLentRow(KeyView key, long loanId) {
        boolean awaitsBatchEnd = false;
        for (Sample sample = samplesByHash.get(key.partitionHash); sample != null; sample = sample.next) {
            awaitsBatchEnd |= sample.selectedTableIds.get(key.tableId) && removeLentRow(sample, loanId);
        }
        return awaitsBatchEnd;
    }

    private boolean removeLentRow(Sample sample, long loanId) {
        if (loanId <= sample.lastOldLoanId && --sample.oldRowCount == 0) {
            sample.loanDurationNs = nowNs - sample.startNs;
        }
        if (--sample.lentRowCount > 0) {
            return false;
        }
        returnedSamples.add(sample);
        if (sample.gapTimestamp != CallTimestamps.NONE) {
            sample.gapTimestamp = BEFORE_ALL_CALLS;
        }
        return sample.gapTimestamp == BEFORE_ALL_CALLS;
    }

    /** Returns whether a call with timestamp must wait for key. {@link Lender#serveWaiters(Sample)} follows the gap. */
    boolean isHeldByGap(KeyView key, long timestamp) {
        for (Sample sample = gaps.isEmpty() ? null : samplesByHash.get(key.partitionHash);
                sample != null;
                sample = sample.next) {
            if (sample.gapTimestamp < timestamp && sample.selectedTableIds.get(key.tableId)) {
                sample.tableIds.set(key.tableId);
                return true;
            }
        }
        return false;
    }

    /** Must follow the end of each batch. */
    void handleClosedBatch() {
        if (returnedSamples.isEmpty()) {
            return;
        }
        for (Sample sample : returnedSamples) {
            if (sample.lentRowCount == 0) {
                sample.isSettled = true;
                removeSample(sample);
            }
        }
        returnedSamples.clear();
        for (Sample gap : List.copyOf(gaps)) {
            if (gap.isSettled) {
                endGap(gap);
            }
        }
    }

    void runTimers(long newNowNs) {
        nowNs = newNowNs;
        if (nowNs >= nextSampleNs) {
            nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
            streamSamples().forEach(this::startGapIfDue);
            addSamples(_ -> allTableIds);
            addSamplesWithoutOverdueTables();
        }
        for (Sample gap : List.copyOf(gaps)) {
            if (nowNs < gap.gapDeadlineNs) {
                lender.reportContention(gap);
            } else {
                gap.gapTimeoutNs = Math.min(2 * gap.gapTimeoutNs, MAX_GAP_TIMEOUT_NS);
                markRowsOld(gap);
                endGap(gap);
            }
        }
    }

    /** Returns whether each partition in range that has lent rows of tableIds now has since ended a batch without any. */
    BooleanSupplier watchPartitions(ShardRange range, BitSet tableIds) {
        addSamples(hash -> range.containsHash(hash) ? tableIds : null);
        ArrayDeque<Sample> samples = streamSamples()
                .filter(sample -> range.containsHash(sample.partitionHash) && sample.selectedTableIds.equals(tableIds))
                .collect(Collectors.toCollection(ArrayDeque::new));
        return () -> {
            while (!samples.isEmpty() && samples.getFirst().isSettled) {
                samples.removeFirst();
            }
            return samples.isEmpty();
        };
    }

    void checkInvariants() {
        long sampledRowCount = lender.streamLentKeys()
                .flatMap(key ->
                        streamSamples(key.partitionHash).filter(sample -> sample.selectedTableIds.get(key.tableId)))
                .count();
        long countedRowCount =
                streamSamples().mapToLong(sample -> sample.lentRowCount).sum();
        assert sampledRowCount == countedRowCount
                : "the samples count " + countedRowCount + " instead of sampledRowCount=" + sampledRowCount;
    }

    /** Samples each partition with a lent row of the tables that tableSelector returns for its hash, unless they have a sample. */
    private void addSamples(LongFunction<@Nullable BitSet> tableSelector) {
        Long2ObjectHashMap<Sample> newSamplesByHash = new Long2ObjectHashMap<>();
        visitLentRows((hash, tableId, loanId) -> {
            BitSet tableIds = tableSelector.apply(hash);
            if (tableIds != null && tableIds.get(tableId) && !hasSample(hash, tableIds)) {
                addLentRow(
                        newSamplesByHash.computeIfAbsent(hash, (long _) -> new Sample(hash, tableIds)),
                        tableId,
                        loanId);
            }
        });
        for (Sample sample : newSamplesByHash.values()) {
            markRowsOld(sample);
            sample.next = samplesByHash.put(sample.partitionHash, sample);
        }
    }

    /** An overdue row prevents the gaps of its samples, so the partition's other tables get a sample of their own. */
    private void addSamplesWithoutOverdueTables() {
        if (streamSamples().noneMatch(this::isOverdue)) {
            return;
        }
        Long2ObjectHashMap<BitSet> tableIdsByHash = new Long2ObjectHashMap<>();
        visitLentRows((hash, tableId, loanId) -> {
            if (streamSamples(hash)
                    .anyMatch(sample -> isOverdue(sample)
                            && loanId <= sample.lastOldLoanId
                            && sample.selectedTableIds.get(tableId))) {
                tableIdsByHash
                        .computeIfAbsent(hash, (long _) -> (BitSet) allTableIds.clone())
                        .clear(tableId);
            }
        });
        addSamples(tableIdsByHash::get);
    }

    private boolean isOverdue(Sample sample) {
        return sample.oldRowCount > 0 && nowNs - sample.startNs >= OVERDUE_DELAY_NS;
    }

    private void visitLentRows(LentRowVisitor visitor) {
        for (Loan loan : lender.getLoans()) {
            for (long mask = loan.rowMask; mask != 0; mask &= mask - 1) {
                int rowIndex = Long.numberOfTrailingZeros(mask);
                visitor.visitRow(loan.keys.getPartitionHash(rowIndex), loan.keys.getTableId(rowIndex), loan.loanId);
            }
        }
    }

    private boolean hasSample(long partitionHash, BitSet tableIds) {
        Sample sample = samplesByHash.get(partitionHash);
        while (sample != null && !sample.selectedTableIds.equals(tableIds)) {
            sample = sample.next;
        }
        return sample != null;
    }

    private Stream<Sample> streamSamples() {
        return samplesByHash.values().stream().flatMap(first -> streamSamples(first.partitionHash));
    }

    private Stream<Sample> streamSamples(long partitionHash) {
        return Stream.iterate(samplesByHash.get(partitionHash), Objects::nonNull, sample -> sample.next);
    }

    private void removeSample(Sample removed) {
        Sample sample = samplesByHash.remove(removed.partitionHash);
        while (sample != null) {
            Sample next = sample.next;
            if (!sample.equals(removed)) {
                sample.next = samplesByHash.put(sample.partitionHash, sample);
            }
            sample = next;
        }
    }

    private void markRowsOld(Sample sample) {
        sample.lastOldLoanId = lender.getLastId();
        sample.oldRowCount = sample.lentRowCount;
        sample.startNs = nowNs;
    }

    private void startGapIfDue(Sample sample) {
        long delayNs = sample.isMeasuredAgain
                ? 0
                : Math.clamp(LOAN_DURATIONS_PER_GAP * sample.loanDurationNs, SAMPLE_INTERVAL_NS, MAX_GAP_DELAY_NS);
        if (sample.gapTimestamp != CallTimestamps.NONE
                || sample.oldRowCount > 0
                || sample.lentRowCount == 0
                || nowNs - sample.startNs < delayNs) {
            return;
        }
        // A long duration can be one borrower's outage, and the rows that are lent now can belong to another's.
        sample.isMeasuredAgain = !sample.isMeasuredAgain && 2 * sample.loanDurationNs > MIN_GAP_TIMEOUT_NS;
        if (sample.isMeasuredAgain) {
            markRowsOld(sample);
        } else {
            sample.gapTimestamp = timestamps.issueTimestamp(nowNs).value();
            sample.gapDeadlineNs =
                    nowNs + Math.clamp(2 * sample.loanDurationNs, sample.gapTimeoutNs, MAX_GAP_TIMEOUT_NS);
            gaps.add(sample);
        }
    }

    private void endGap(Sample gap) {
        gaps.remove(gap);
        gap.gapTimestamp = CallTimestamps.NONE;
        lender.serveWaiters(gap);
    }
}
