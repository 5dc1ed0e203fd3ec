package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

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

    /** A gap lasts about as long as a loan, so this bounds the fraction of time that gaps take. */
    private static final int LOAN_DURATIONS_PER_GAP = 10;

    /** The gap's timestamp from the return of the last row until the end of that batch. */
    private static final long BEFORE_ALL_CALLS = Long.MIN_VALUE;

    /** One period in which a partition is not settled. */
    static final class Sample {
        final long partitionHash;

        /** The tables in which a row has been lent or requested. */
        final BitSet tableIds = new BitSet();

        /** No row is lent to a call with a higher timestamp. */
        long gapTimestamp = CallTimestamps.NONE;

        private int lentRowCount;

        /** The lent rows of the loans through lastOldLoanId. No gap can succeed while their borrower is unavailable. */
        private int oldRowCount;

        private long lastOldLoanId;
        private long startNs;

        /** How long the old rows took to return. */
        private long loanDurationNs;

        private long gapTimeoutNs = MIN_GAP_TIMEOUT_NS;
        private long gapDeadlineNs;
        private boolean isSettled;

        private Sample(long partitionHash) {
            this.partitionHash = partitionHash;
        }
    }

    private final Lender lender;
    private final CallTimestamps timestamps;
    private final Long2ObjectHashMap<Sample> samplesByHash = new Long2ObjectHashMap<>();
    private final List<Sample> gaps = new ArrayList<>();

    /** The samples whose last lent row has returned in the open batch. */
    private final List<Sample> returnedSamples = new ArrayList<>();

    private long nowNs;
    private long nextSampleNs = Long.MIN_VALUE;

    LentPartitions(Lender lender, CallTimestamps timestamps) {
        this.lender = lender;
        this.timestamps = timestamps;
    }

    void addLentRow(KeyView key, long loanId) {
        Sample sample = samplesByHash.get(key.partitionHash);
        if (sample != null) {
            addLentRow(sample, key.tableId, loanId);
        }
    }

    private static void addLentRow(Sample sample, int tableId, long loanId) {
        sample.tableIds.set(tableId);
        sample.lentRowCount++;
        sample.oldRowCount += loanId <= sample.lastOldLoanId ? 1 : 0;
    }

    /** Returns whether a gap now waits only for the end of the open batch. */
    boolean removeLentRow(long partitionHash, long loanId) {
        Sample sample = samplesByHash.get(partitionHash);
        if (sample == null) {
            return false;
        }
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
        Sample sample = gaps.isEmpty() ? null : samplesByHash.get(key.partitionHash);
        if (sample == null || sample.gapTimestamp >= timestamp) {
            return false;
        }
        sample.tableIds.set(key.tableId);
        return true;
    }

    /** Must follow the end of each batch. */
    void handleClosedBatch() {
        if (returnedSamples.isEmpty()) {
            return;
        }
        for (Sample sample : returnedSamples) {
            if (sample.lentRowCount == 0) {
                sample.isSettled = true;
                samplesByHash.remove(sample.partitionHash);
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
            samplesByHash.values().forEach(this::startGapIfDue);
            addSamples();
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

    /** Returns whether each of the partitions, which have lent rows now, has been settled since. */
    BooleanSupplier watchPartitions(Stream<Long> lentHashes) {
        addSamples();
        ArrayDeque<Sample> samples = new ArrayDeque<>();
        lentHashes.distinct().forEach(hash -> samples.add(Objects.requireNonNull(samplesByHash.get(hash))));
        return () -> {
            while (!samples.isEmpty() && samples.getFirst().isSettled) {
                samples.removeFirst();
            }
            return samples.isEmpty();
        };
    }

    void checkInvariants() {
        long sampledRowCount = lender.streamLentKeys()
                .filter(key -> samplesByHash.containsKey(key.partitionHash))
                .count();
        long countedRowCount = samplesByHash.values().stream()
                .mapToLong(sample -> sample.lentRowCount)
                .sum();
        assert sampledRowCount == countedRowCount
                : "the samples count " + countedRowCount + " instead of sampledRowCount=" + sampledRowCount;
    }

    private void addSamples() {
        Long2ObjectHashMap<Sample> newSamplesByHash = new Long2ObjectHashMap<>();
        for (Loan loan : lender.getLoans()) {
            for (long mask = loan.rowMask; mask != 0; mask &= mask - 1) {
                int rowIndex = Long.numberOfTrailingZeros(mask);
                long hash = loan.keys.getPartitionHash(rowIndex);
                if (!samplesByHash.containsKey(hash)) {
                    addLentRow(
                            newSamplesByHash.computeIfAbsent(hash, (long _) -> new Sample(hash)),
                            loan.keys.getTableId(rowIndex),
                            loan.loanId);
                }
            }
        }
        newSamplesByHash.values().forEach(this::markRowsOld);
        samplesByHash.putAll(newSamplesByHash);
    }

    private void markRowsOld(Sample sample) {
        sample.lastOldLoanId = lender.getLastId();
        sample.oldRowCount = sample.lentRowCount;
        sample.startNs = nowNs;
    }

    private void startGapIfDue(Sample sample) {
        long delayNs = Math.clamp(LOAN_DURATIONS_PER_GAP * sample.loanDurationNs, SAMPLE_INTERVAL_NS, MAX_GAP_DELAY_NS);
        if (sample.gapTimestamp == CallTimestamps.NONE
                && sample.oldRowCount == 0
                && sample.lentRowCount > 0
                && nowNs - sample.startNs >= delayNs) {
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
