package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Contention;
import io.hotshard.engine.loan.LoanMessage.Recall;
import io.hotshard.engine.loan.LoanMessage.Redirect;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.loan.OwnedRow.Waiter;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.move.ServingState;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's side of loans. It grants the free rows of an acquire at once, as one loan. If the acquire can
 * wait, each other row goes to its oldest waiter, local or remote, when it is free. The owner never reclaims a row from an existing shard, which may
 * have committed a change: it recalls its loans whenever either shard has a new leader.
 *
 * <p>A parked scan claims the start key of its table. No row of that table and partition is lent to a younger call
 * meanwhile, because the scan would starve if a new row left before each lent one returned.
 *
 * <p>An interval waits only for the intervals that overlap it. It is lent without its {@link ExcludedKeys}.
 */
final class Lender {
    private static final Logger LOGGER = LoggerFactory.getLogger(Lender.class);

    /** Bounds the bytes that the open batch has yet to count. */
    private static final int MAX_UNLOGGED_LOAN_COUNT = 16;

    private static final long MIN_REFRESH_INTERVAL_NS = 500_000_000;
    private static final long REFRESH_INTERVAL_NS_PER_RECORD = 1_000_000;

    private final ShardLinks links;
    private final Ownership ownership;
    private final EffectWriter effects;
    private final RowStore rows;
    private final ShardMetadata metadata;
    private final LendingEpochs epochs;
    private final CallTimestamps timestamps;
    private final WriteLimits limits;

    private final Long2ObjectHashMap<Loan> loansById = new Long2ObjectHashMap<>();
    private final Int2IntCounterMap loanCountsByShardId = new Int2IntCounterMap(0);
    /** The batch that has last ended a loan to each shard. */
    private final Long2LongHashMap endBatchNumbersByShardId = new Long2LongHashMap(-1);

    private final CommitPipeline pipeline;
    private final OwnedRows ownedRows;
    private final LentPartitions lentPartitions;
    private final List<OwnedRow> returnedRows = new ArrayList<>();

    private final List<Loan> unloggedLoans = new ArrayList<>();
    private final ByteWriter scratch = new ByteWriter();
    private final ExcludedKeys excludedKeys = new ExcludedKeys();
    private final KeyInterval messageKey = new KeyInterval();
    private final KeyInterval tableStart = new KeyInterval();

    /** Collects rows until {@link #sendGrant}, which ends each operation that can lend one. */
    private @Nullable Loan unsentLoan;

    /** The borrower of the row that {@link #endRowLoans} applies. */
    private int returningShardId;

    private final Consumer<KeyView> changeRecorder = this::recordChange;
    private long earlyGrantCount;
    private long restoredLoanCount;
    private long lastRefreshedId;
    private long nextRefreshNs = Long.MIN_VALUE;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Loads the loans of earlier terms. Their grants may be lost, so it recalls them. */
    Lender(
            ShardLinks links,
            Ownership ownership,
            CommitPipeline pipeline,
            ShardMetadata metadata,
            LendingEpochs epochs,
            CallTimestamps timestamps,
            WriteLimits limits) {
        this.links = links;
        this.ownership = ownership;
        this.pipeline = pipeline;
        this.effects = pipeline.getEffects();
        this.rows = effects.getRows();
        this.ownedRows = new OwnedRows(this, rows);
        this.lentPartitions = new LentPartitions(this, timestamps);
        this.metadata = metadata;
        this.epochs = epochs;
        this.timestamps = timestamps;
        this.limits = limits;
        rows.scanPartition(SystemTables.PARTITION_HASH, SystemTables.LOANS, 0, 0, (_, _, loanId, _, value, length) -> {
            addLoan(Loan.decode(loanId, new ByteReader(value, 0, length)));
            return true;
        });
        loansById.values().forEach(this::recallLoan);
    }

    private void addLoan(Loan loan) {
        loansById.put(loan.loanId, loan);
        loanCountsByShardId.incrementAndGet(loan.borrowerShardId);
        for (long mask = loan.rowMask; mask != 0; mask &= mask - 1) {
            ownedRows.addLentRow(loan, Long.numberOfTrailingZeros(mask));
        }
    }

    /**
     * Logs and recalls a loan that an earlier leader granted early and did not commit. Only after a loss of committed entries can its
     * ID be in use, or one of its rows be lent or foreign.
     */
    void restoreLoan(Loan loan) {
        for (long mask = loan.rowMask; mask != 0; mask &= mask - 1) {
            KeyInterval key = loan.keys.readKey(Long.numberOfTrailingZeros(mask), messageKey);
            if (!ownership.isOwned(key.partitionHash) || (key.isSingleKey() && isLentByItself(key))) {
                loan.rowMask &= ~Long.lowestOneBit(mask);
            }
        }
        if (!loansById.containsKey(loan.loanId)) {
            addLoan(loan);
            loan.streamLentKeys().forEach(key -> lentPartitions.addLentRow(key, loan.loanId));
            logLoan(loan);
            recallLoan(loan);
            restoredLoanCount++;
        }
    }

    /** A restored interval can seem to cover a key that its grant has excluded. */
    private boolean isLentByItself(KeyView key) {
        return ownedRows.findTrackedOrLentRow(key) != null;
    }

    boolean hasLoans() {
        return !loansById.isEmpty();
    }

    long getEarlyGrantCount() {
        return earlyGrantCount;
    }

    long getRestoredLoanCount() {
        return restoredLoanCount;
    }

    Stream<KeyInterval> streamLentKeys() {
        return loansById.values().stream().flatMap(Loan::streamLentKeys);
    }

    /** Includes a shard until the end of its last loan has committed, since the next leader can need its return again. */
    Stream<Integer> streamBorrowerShardIds() {
        return Stream.concat(
                loansById.values().stream().map(loan -> loan.borrowerShardId),
                endBatchNumbersByShardId.keySet().stream()
                        .filter(shardId -> endBatchNumbersByShardId.get(shardId.longValue())
                                >= pipeline.getFirstUncommittedBatchNumber())
                        .map(Long::intValue));
    }

    long findOldestLoanId(ShardRange range) {
        return loansById.values().stream()
                .filter(loan -> loan.streamLentKeys().anyMatch(key -> range.containsHash(key.partitionHash)))
                .mapToLong(loan -> loan.loanId)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    OwnedRows getOwnedRows() {
        return ownedRows;
    }

    LentPartitions getLentPartitions() {
        return lentPartitions;
    }

    Collection<Loan> getLoans() {
        return loansById.values();
    }

    /** Returns an ID that no present loan exceeds, and every later one does. */
    long getLastId() {
        return metadata.getLastId();
    }

    void checkInvariants() {
        assert unsentLoan == null && returnedRows.isEmpty() : "an operation has ended without its grants";
        loansById.values().forEach(loan -> {
            assert loan.rowMask != 0 && loanCountsByShardId.containsKey(loan.borrowerShardId)
                    : "loanId=" + loan.loanId + " has no lent row, or is not counted for its borrower";
        });
        ownedRows.checkInvariants();
        lentPartitions.checkInvariants();
    }

    int countLentRows() {
        return loansById.values().stream()
                .mapToInt(loan -> Long.bitCount(loan.rowMask))
                .sum();
    }

    /**
     * Claims a single key, or a lent interval that overlaps key, for a local call. A call that waits for an interval also
     * claims the table's start like a scan, since its next execution can need another key of the next interval.
     */
    void claimRow(KeyInterval key, Reservation reservation) {
        OwnedRow row =
                key.isSingleKey() ? ownedRows.getOrAddRow(key) : ownedRows.findBlockingInterval(key, Long.MIN_VALUE);
        if (row != null) {
            reportContention(row, reservation.timestamp);
            reservation.claimRow(row);
            if (!row.getAwaitedRow().isSingleKey()) {
                reservation.claimRow(ownedRows.getOrAddRow(getTableStart(key)));
            }
        }
    }

    void handleAcquire(ShardLink link, Acquire acquire) {
        RowKeys keys = acquire.keys();
        boolean isAnswered = false;
        long intervalMask = 0;
        queuePrefetches(keys, acquire.rowMask());
        rows.runPrefetches();
        for (long mask = acquire.rowMask(); mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            if (keys.isSingleKey(index)) {
                isAnswered |= requestRow(link, acquire, index);
            } else {
                intervalMask |= 1L << index;
            }
        }
        // The intervals come last, so that they cover no other key of the acquire.
        for (long mask = intervalMask; mask != 0; mask &= mask - 1) {
            isAnswered |= requestInterval(link, acquire, Long.numberOfTrailingZeros(mask));
        }
        if (!acquire.canWait() && !isAnswered && unsentLoan == null) {
            links.sendAfterCommit(link, new LoanMessage.Decline(acquire.acquireNumber(), link.getTerm()));
        }
        sendGrant();
    }

    /** Returns whether the acquire is a repetition, and the row is lent to it already. */
    private boolean requestRow(ShardLink link, Acquire acquire, int rowIndex) {
        KeyInterval key = acquire.keys().readKey(rowIndex, messageKey);
        OwnedRow row = ownedRows.findBusyRow(key);
        if (row == null && !isHeld(key, acquire.timestamp())) {
            lendRow(link, acquire, rowIndex, key, List.of());
        } else if (row != null && row.isLent() && isRepetition(row.loan, link, acquire)) {
            return true;
        } else if (acquire.canWait()) {
            addWaiter(ownedRows.getOrAddRow(key), link, acquire, rowIndex);
        }
        return false;
    }

    private void addWaiter(OwnedRow row, ShardLink link, Acquire acquire, int rowIndex) {
        row.addWaiter(new Waiter(link, link.getTerm(), acquire, rowIndex));
        // The calls of one shard share a row, and so never contend for it. An interval can lack a key that it covers.
        if (row.loan != null && (row.loan.borrowerShardId != link.getShardId() || !row.isLent())) {
            reportContention(row, acquire.timestamp());
        }
        serveWaiters(row);
    }

    /** See {@link #requestRow}. */
    private boolean requestInterval(ShardLink link, Acquire acquire, int rowIndex) {
        KeyInterval interval = acquire.keys().readKey(rowIndex, messageKey);
        List<OwnedRow> busyRows = ownedRows.listRowsOfTable(interval);
        if (busyRows.isEmpty()) {
            lendRow(link, acquire, rowIndex, interval, busyRows);
            return false;
        }
        for (OwnedRow row : busyRows) {
            if (row.isLent() && row.rowIndex == rowIndex && isRepetition(row.loan, link, acquire)) {
                return true;
            }
        }
        if (ownedRows.findBlockingInterval(interval, acquire.timestamp()) == null
                && !isHeld(interval, acquire.timestamp())) {
            lendRow(link, acquire, rowIndex, interval, busyRows);
        } else if (acquire.canWait()) {
            addIntervalWaiter(interval, new Waiter(link, link.getTerm(), acquire, rowIndex), busyRows);
        }
        return false;
    }

    /** A shard never waits for two overlapping intervals, so it has withdrawn the earlier of two such requests. */
    private void addIntervalWaiter(KeyInterval interval, Waiter waiter, List<OwnedRow> busyRows) {
        for (OwnedRow row : busyRows) {
            Waiter other = row.isSingleKey() || !row.overlapsInterval(interval) ? null : row.findWaiter(waiter.link());
            if (other != null && other.supersedes(waiter)) {
                return;
            } else if (other != null) {
                row.takeOldestWaiter();
                row.markReturned();
                ownedRows.removeRow(row);
            }
        }
        OwnedRow request = ownedRows.addRow(interval);
        request.addWaiter(waiter);
        serveWaiters(request);
    }

    /** RowStore.runPrefetches must follow. */
    private void queuePrefetches(RowKeys keys, long rowMask) {
        long sum = 0;
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            KeyInterval key = keys.readKey(Long.numberOfTrailingZeros(mask), messageKey);
            rows.queuePrefetch(key.partitionHash, key.tableId, key.firstKey, key.secondKey);
            sum += epochs.prefetchRow(key);
        }
        prefetchSink = sum;
    }

    private static boolean isRepetition(@Nullable Loan loan, ShardLink link, Acquire acquire) {
        return loan != null
                && loan.borrowerShardId == link.getShardId()
                && loan.borrowerTerm == link.getTerm()
                && loan.acquireNumber == acquire.acquireNumber();
    }

    /**
     * Returns false if it stopped because the open batch is oversized: a few bytes can delete a large row, whose value the
     * batch then holds. A repetition skips the rows that were applied.
     */
    boolean handleReturn(Return loanReturn) {
        ReturnedRows returned = new ReturnedRows(loanReturn.rows());
        boolean hasEntry = returned.readNextEntry();
        while (hasEntry && links.canDeliverMessages()) {
            long loanId = returned.getLoanId();
            Loan loan = loansById.get(loanId);
            long lentRowMask = loan == null ? 0 : loan.rowMask;
            for (; hasEntry && returned.getLoanId() == loanId; hasEntry = returned.readNextEntry()) {
                if (loan != null) {
                    endRowLoans(loan, returned.getRowMask() & loan.rowMask, returned);
                }
            }
            if (loan != null && loan.rowMask != lentRowMask) {
                recordReturn(loan);
            }
        }
        serveReturnedRows();
        return !hasEntry;
    }

    /**
     * Ends the loans to abandoned shards. The controller abandons a shard only once it has neither a range nor a loan. A request
     * that was queued or in transit can still get a loan, but a shard without a range commits no change of a row.
     */
    void endLoansOfAbandonedShards(List<Integer> shardIds) {
        if (shardIds.stream().noneMatch(loanCountsByShardId::containsKey)) {
            return;
        }
        for (Loan loan : new ArrayList<>(loansById.values())) {
            if (shardIds.contains(loan.borrowerShardId) && links.canDeliverMessages()) {
                endRowLoans(loan, loan.rowMask, null);
                recordReturn(loan);
            }
        }
        serveReturnedRows();
    }

    private void serveReturnedRows() {
        returnedRows.forEach(this::serveWaiters);
        returnedRows.clear();
        sendGrant();
    }

    /** A loan's rows often come back in several returns of one frame, which then share one change of its record. */
    private void recordReturn(Loan loan) {
        if (loan.rowMask == 0) {
            unloggedLoans.remove(loan);
            logLoan(loan);
        } else if (!unloggedLoans.contains(loan)) {
            unloggedLoans.add(loan);
        }
        if (unloggedLoans.size() == MAX_UNLOGGED_LOAN_COUNT) {
            logReturnedLoans();
        }
    }

    /** Must precede the end of each batch. */
    void logReturnedLoans() {
        unloggedLoans.forEach(this::logLoan);
        unloggedLoans.clear();
    }

    /**
     * Logs the loans that were already open at the previous refresh again, so that the change feed finds them without the entries
     * of their grants. A full disk keeps its reserve for deletions instead. See journal/design/feed-and-loans.md.
     */
    void refreshLoanRecords(long nowNs) {
        if (nowNs < nextRefreshNs || ownership.getServingState() != ServingState.SERVING || limits.isDiskFull()) {
            return;
        }
        int recordCount = 0;
        for (Loan loan : loansById.values()) {
            if (loan.loanId <= lastRefreshedId) {
                logLoan(loan);
                recordCount++;
            }
        }
        lastRefreshedId = getLastId();
        nextRefreshNs = nowNs + Math.max(MIN_REFRESH_INTERVAL_NS, recordCount * REFRESH_INTERVAL_NS_PER_RECORD);
    }

    /** Returns false if loanReturn must be ignored. */
    boolean prefetchReturnedLoans(ShardLink link, Return loanReturn) {
        Loan loan = null;
        for (ReturnedRows returned = new ReturnedRows(loanReturn.rows()); returned.readNextEntry(); ) {
            loan = loan != null && loan.loanId == returned.getLoanId() ? loan : loansById.get(returned.getLoanId());
            if (loan == null) {
                continue;
            }
            if (loan.borrowerShardId != link.getShardId()) {
                // A later leader gave this ID to another loan. This one is deposed, and can commit nothing.
                LOGGER.warn(
                        "ignoring a return from shardId={}: this leader lent loanId={} to shardId={}",
                        link.getShardId(),
                        loan.loanId,
                        loan.borrowerShardId);
                return false;
            }
            queuePrefetches(loan.keys, loan.rowMask & returned.getRowMask());
        }
        rows.runPrefetches();
        return true;
    }

    /** rowMask must have only lent rows. returned has their changes, and is null if there are none. */
    private void endRowLoans(Loan loan, long rowMask, @Nullable ReturnedRows returned) {
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            KeyInterval key = loan.keys.readKey(index, messageKey);
            if (lentPartitions.removeLentRow(key, loan.loanId)) {
                links.closeBatchEarly();
            }
            if (returned != null) {
                returningShardId = loan.borrowerShardId;
                returned.applyChanges(key, effects, changeRecorder);
            }
            boolean isTracked = (loan.trackedRowMask & (1L << index)) != 0;
            if (key.isSingleKey()) {
                epochs.markRowUncommitted(key);
                if (isTracked) {
                    OwnedRow row = Objects.requireNonNull(ownedRows.findRow(key));
                    row.markReturned();
                    returnedRows.add(row);
                }
            } else {
                epochs.markIntervalUncommitted(key);
                if (isTracked) {
                    returnedRows.addAll(ownedRows.releaseInterval(key, loan, index));
                }
            }
        }
        loan.rowMask &= ~rowMask;
    }

    private void recordChange(KeyView key) {
        links.getLink(returningShardId)
                .getHistory()
                .recordReturnedRow(key.partitionHash, key.tableId, key.firstKey, key.secondKey);
    }

    void handleReleasedClaim(OwnedRow row) {
        if (row.isTableStart()) {
            ownedRows.listRowsOfTable(row).forEach(this::serveWaiters);
        } else {
            serveWaiters(row);
        }
        sendGrant();
    }

    /** Lends the rows for which calls have waited during gap. */
    void serveWaiters(LentPartitions.Sample gap) {
        gap.tableIds.stream().forEach(tableId -> listRowsOfTable(gap, tableId).forEach(this::serveWaiters));
        sendGrant();
    }

    /** Makes the calls that are younger than gap yield its partition's rows, since they cannot get further ones. */
    void reportContention(LentPartitions.Sample gap) {
        gap.tableIds.stream()
                .forEach(tableId ->
                        listRowsOfTable(gap, tableId).forEach(row -> reportContention(row, gap.gapTimestamp)));
    }

    private List<OwnedRow> listRowsOfTable(LentPartitions.Sample sample, int tableId) {
        return ownedRows.listRowsOfTable(new KeyView().setKey(sample.partitionHash, tableId, 0, 0));
    }

    /** Gives a row that is not lent to its oldest waiter, or stops tracking it if no call needs it. */
    private void serveWaiters(OwnedRow row) {
        if (!row.isSingleKey() && row.loan == null && row.hasWaiters()) {
            OwnedRow blockingInterval = ownedRows.findBlockingInterval(row, row.getContenderTimestamp());
            if (blockingInterval != null) {
                row.markCovered(blockingInterval);
                if (row.findWaiter(links.getLink(row.getAwaitedShardId())) == null) {
                    reportContention(row, row.getContenderTimestamp());
                }
            }
        }
        while (row.loan == null && row.hasWaiters() && !row.isRetained() && !isHeld(row, row.getContenderTimestamp())) {
            Waiter waiter = row.takeOldestWaiter();
            if (waiter.borrowerTerm() == waiter.link().getTerm()) {
                links.closeBatchEarly();
                List<OwnedRow> busyRows = row.isSingleKey() ? List.of() : ownedRows.listRowsOfTable(row);
                lendRow(waiter.link(), waiter.acquire(), waiter.rowIndex(), row, busyRows);
                reportContention(row, Math.min(row.getContenderTimestamp(), row.findOldestClaimTimestamp()));
            }
        }
        if (row.loan == null) {
            row.setPresent(true);
            if (!row.hasClaims() && !row.hasWaiters()) {
                ownedRows.removeRow(row);
            }
        }
    }

    /** Returns whether a free row must not be lent to a call with timestamp. */
    private boolean isHeld(KeyView key, long timestamp) {
        return isHeldByScan(key, timestamp) || lentPartitions.isHeldByGap(key, timestamp);
    }

    /** Returns whether a parked scan of this table and partition is older than timestamp. */
    private boolean isHeldByScan(KeyView key, long timestamp) {
        OwnedRow startRow = ownedRows.findRow(getTableStart(key));
        return startRow != null && startRow.findOldestClaimTimestamp() < timestamp;
    }

    /** The result is valid until the next call. */
    private KeyInterval getTableStart(KeyView key) {
        tableStart.setKey(key.partitionHash, key.tableId, Long.MIN_VALUE, Long.MIN_VALUE);
        return tableStart;
    }

    /** Tells the borrower, if the row is lent, that a call with timestamp waits for it. */
    private void reportContention(OwnedRow neededRow, long timestamp) {
        OwnedRow row = neededRow.getAwaitedRow();
        Loan loan = row.loan;
        if (loan != null && timestamp < row.reportedTimestamp) {
            row.reportedTimestamp = timestamp;
            links.sendWithCycle(
                    links.getLink(loan.borrowerShardId),
                    new Contention(loan.acquireNumber, loan.borrowerTerm, 1L << row.rowIndex, timestamp));
        }
    }

    /** Recalls the loans to the link's shard, whose new leader knows only those in its outbox. */
    void recallLoans(ShardLink link) {
        for (Loan loan : loansById.values()) {
            if (loan.borrowerShardId == link.getShardId()) {
                recallLoan(loan);
            }
        }
    }

    LinkWait getWait(ShardLink link) {
        return loanCountsByShardId.containsKey(link.getShardId()) ? LinkWait.BACKGROUND : LinkWait.NONE;
    }

    private void recallLoan(Loan loan) {
        ShardLink link = links.getLink(loan.borrowerShardId);
        links.sendAfterCommit(link, new Recall(loan.loanId, loan.borrowerTerm, loan.acquireNumber, loan.rowMask));
    }

    /**
     * Adds a free row to the unsent loan, or redirects the request if this shard does not serve the row.
     *
     * @param key the one at rowIndex; its {@link OwnedRow} if it is tracked
     * @param busyRows for an interval, the tracked rows of its table
     */
    private void lendRow(ShardLink link, Acquire acquire, int rowIndex, KeyInterval key, List<OwnedRow> busyRows) {
        long acquireNumber = acquire.acquireNumber();
        long partitionHash = key.partitionHash;
        if (!ownership.isServed(partitionHash)) {
            ShardRange range = ownership.findRedirect(partitionHash);
            links.sendAfterCommit(link, new Redirect(acquireNumber, link.getTerm(), 1L << rowIndex, range));
            return;
        }
        Loan loan = unsentLoan;
        if (loan == null || loan.keys != acquire.keys()) {
            sendGrant();
            loan = new Loan(metadata.allocateId(), link.getShardId(), link.getTerm(), acquireNumber, acquire.keys());
            addLoan(loan);
            unsentLoan = loan;
        }
        loan.rowMask |= 1L << rowIndex;
        lentPartitions.addLentRow(key, loan.loanId);
        byte[] encodedKeys = key.isSingleKey() ? null : excludedKeys.encodeKeys(key, rows, busyRows);
        if (encodedKeys != null) {
            loan.setExcludedKeys(rowIndex, encodedKeys);
        }
        if (key instanceof OwnedRow row) {
            row.markLent(loan, rowIndex);
        } else {
            ownedRows.addLentRow(loan, rowIndex);
        }
    }

    /** Logs the unsent loan, if there is one, and grants it early or once the open batch has committed. */
    private void sendGrant() {
        Loan loan = unsentLoan;
        if (loan == null) {
            return;
        }
        unsentLoan = null;
        logLoan(loan);
        boolean isEarly = epochs.canGrantEarly(loan);
        byte[] values = GrantedValues.encodeValues(rows, loan, loan.rowMask, links.getMaxCopiedContentBytes(), scratch);
        long growthBytes =
                limits.isDiskFull() ? 0 : Math.ceilDiv(limits.getSpareRowBytes(), loanCountsByShardId.size());
        LinkMessage grant = values != null
                ? loan.createGrant(isEarly, growthBytes, timestamps.getLatestTimeMs(), values)
                : new LazyGrant(rows, loan, isEarly, growthBytes, timestamps.getLatestTimeMs());
        ShardLink link = links.getLink(loan.borrowerShardId);
        if (isEarly) {
            link.sendMessage(grant);
            links.flushPromptly();
            earlyGrantCount++;
        } else {
            links.sendAfterCommit(link, grant, Long.bitCount(loan.rowMask));
        }
    }

    /** Logs which of the loan's rows are lent, and ends the loan if none is. */
    private void logLoan(Loan loan) {
        if (loan.rowMask == 0) {
            loansById.remove(loan.loanId);
            loanCountsByShardId.decrementAndGet(loan.borrowerShardId);
            endBatchNumbersByShardId.put(loan.borrowerShardId, pipeline.getOpenBatchNumber());
            ownedRows.removeLoan(loan);
            effects.deleteSystemRow(SystemTables.LOANS, loan.loanId, 0);
        } else {
            scratch.clear();
            loan.encode(scratch);
            effects.putSystemRow(SystemTables.LOANS, loan.loanId, 0, scratch);
        }
    }
}
