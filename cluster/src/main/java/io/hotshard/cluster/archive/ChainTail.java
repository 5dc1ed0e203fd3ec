package io.hotshard.cluster.archive;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.archive.LogObject.ShardPart;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.BackupMessage.LogChunk;
import io.hotshard.cluster.backup.BackupMessage.LogGap;
import io.hotshard.cluster.backup.BackupMessage.Refusal;
import io.hotshard.cluster.backup.ShardClient;
import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.CatalogFloor;
import io.hotshard.engine.batch.RowStoreSink;
import io.hotshard.engine.history.HistoryTracker;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.engine.loan.LoanSettlement;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Replica;
import io.hotshard.replication.Terms;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The end of a growing {@link Chain}: its system rows, and the entries for the next log object. One thread at a time. */
final class ChainTail implements AutoCloseable {
    /** A barrier's time is not logged, and later batches can commit with it. So it can differ from theirs without a reversal. */
    private static final long MAX_BARRIER_ERROR_MS = 30_000;

    /** A slow connection to one replica must not delay the object of all shards. */
    private static final long MAX_FETCH_NS = 2_000_000_000;

    /** After a failed read, a backfill pauses for this multiple of its duration, since it has delayed the object of all shards. */
    private static final int RETRY_DELAY_RATIO = 4;

    private final int shardId;
    private final long chainId;
    private final CatalogEditor catalog;
    private final LogFetcher fetcher;
    private final SpareShardProof spareProof;
    private final LongSupplier wallTimeMs;
    private final List<TimeReversal> timeReversals;
    private final RowStore systemRows = new OffHeapRowStore();
    private final List<LogEntry> unwrittenEntries = new ArrayList<>();
    private final Map<Integer, Long> loanEndMsByBorrowerShardId = new HashMap<>();
    private HistoryPosition position;
    private BatchCounters counters;
    private long index;
    private long throughMs;
    private long archivedTimeMs;
    private boolean hasReportedTime;
    private long logBytes;
    private long retryTimeNs = Long.MIN_VALUE;
    private @Nullable Barrier pendingBarrier;
    private @Nullable String endReason;

    /** rowsBatch has the system rows at start.index. */
    ChainTail(ShardPart start, byte[] rowsBatch, CatalogEditor catalog, LogFetcher fetcher, LongSupplier wallTimeMs) {
        this.fetcher = fetcher;
        this.shardId = start.shardId();
        this.chainId = start.chainId();
        this.catalog = catalog;
        this.spareProof = new SpareShardProof(shardId);
        this.wallTimeMs = wallTimeMs;
        timeReversals = new ArrayList<>(catalog.getChain(shardId, chainId).timeReversals());
        BatchFormat.applyBatch(rowsBatch, new RowStoreSink(systemRows));
        position = StoredHistory.readPosition(systemRows);
        counters = BatchCounters.readFrom(systemRows);
        index = start.index();
        throughMs = start.throughMs();
        logBytes = start.logBytes();
        catalog.recordUses(HistoryTracker.readDependencies(systemRows).keySet(), counters.timeMs());
    }

    int getShardId() {
        return shardId;
    }

    long getChainId() {
        return chainId;
    }

    long getIndex() {
        return index;
    }

    long getLogBytes() {
        return logBytes;
    }

    long getThroughMs() {
        return throughMs;
    }

    /** Returns the throughMs of the last object that this worker has written, or 0. */
    long getArchivedTimeMs() {
        return archivedTimeMs;
    }

    /** Returns whether a replica has exported a time as its metric. Only then can the shard's own alert fire. */
    boolean hasReportedTime() {
        return hasReportedTime;
    }

    SpareShardProof getSpareProof() {
        return spareProof;
    }

    long getRetryTimeNs() {
        return retryTimeNs;
    }

    /** See {@link LogFetcher#suspectsExpiry}. */
    boolean suspectsExpiry() {
        return fetcher.suspectsExpiry();
    }

    List<TimeReversal> getTimeReversals() {
        return List.copyOf(timeReversals);
    }

    boolean hasUnwrittenEntries() {
        return !unwrittenEntries.isEmpty();
    }

    long getCatalogVersion() {
        return counters.catalogVersion();
    }

    Set<Integer> listBorrowerShardIds() {
        return LoanSettlement.listBorrowerShardIds(systemRows);
    }

    /** Selects the borrowers of {@link #getLoanEndMs}. Unless shardIds is empty, each batch costs a scan of the loans. */
    void trackBorrowers(Set<Integer> shardIds) {
        loanEndMsByBorrowerShardId.keySet().retainAll(shardIds);
        shardIds.forEach(borrowerShardId -> loanEndMsByBorrowerShardId.putIfAbsent(borrowerShardId, throughMs));
    }

    /** Returns a time after which a former borrower has had no loan, or Long.MAX_VALUE if it is not tracked. */
    long getLoanEndMs(int borrowerShardId) {
        return loanEndMsByBorrowerShardId.getOrDefault(borrowerShardId, Long.MAX_VALUE);
    }

    HistoryPosition readFirstTerm() {
        return StoredHistory.readFirstTerm(systemRows);
    }

    long readPauseRevision() {
        return CatalogFloor.readFloor(systemRows, new ByteWriter()).pauseRevision();
    }

    /** Returns why no further entry can follow, or null. */
    @Nullable
    String getEndReason() {
        return endReason;
    }

    void endChain(String reason) {
        endReason = reason;
    }

    boolean containsPosition(HistoryPosition other) {
        return StoredHistory.containsPosition(systemRows, other);
    }

    /** Applies the chain's part of the next object that is already archived. */
    void replayObject(LogObject object) throws IOException {
        ShardPart part = object.getPart(shardId, chainId);
        object.readEntries(part, index).forEach(this::addEntry);
        unwrittenEntries.clear();
        throughMs = part.throughMs();
    }

    /**
     * Reads at least one chunk, and more while remainingBytes is positive. Returns whether the replica has further entries.
     * Throws if the shard is unavailable.
     *
     * @param restorableTimeMs the replica exports it as a metric
     */
    boolean fetchEntries(ShardClient client, AtomicLong remainingBytes, long restorableTimeMs) throws IOException {
        long startIndex = index;
        boolean isBehind = fetchChunks(remainingBytes, restorableTimeMs);
        if (index == startIndex && endReason == null) {
            if (pendingBarrier != null) {
                fetcher.replaceStalledReplica();
            }
            pendingBarrier = client.askReplicasInTurn(shardId, new GetBarrier(), Barrier.class);
        } else if (endReason == null) {
            fetcher.replaceSlowReplica(index, isBehind);
        }
        if (pendingBarrier != null && containsPosition(pendingBarrier.position())) {
            if (pendingBarrier.commitIndex() >= index) {
                applyBarrierTime(pendingBarrier.timeMs());
                spareProof.recordBarrier(pendingBarrier, fetcher.getMonotonicNs());
            }
            pendingBarrier = null;
        } else if (index > startIndex) {
            pendingBarrier = null;
        }
        return isBehind;
    }

    ShardPart addBlocks(LogObject.Builder object, boolean isCheckpoint) {
        return new ShardPart(
                shardId,
                chainId,
                index,
                counters.timeMs(),
                throughMs,
                logBytes,
                unwrittenEntries.isEmpty() ? null : object.addEntries(unwrittenEntries),
                isCheckpoint
                        ? object.addBlock(
                                ArchiveObjects.Content.class,
                                new ArchiveObjects.Content(SystemBatch.encodeRows(systemRows)))
                        : null);
    }

    /** Reports that the object of the last {@link #addBlocks} is durable. */
    void markWritten() {
        unwrittenEntries.clear();
        archivedTimeMs = Math.max(0, throughMs);
    }

    @Override
    public void close() {
        systemRows.close();
    }

    private boolean fetchChunks(AtomicLong remainingBytes, long restorableTimeMs) throws IOException {
        long startNs = fetcher.getMonotonicNs();
        long endIndex = Long.MAX_VALUE;
        do {
            BackupMessage reply = fetcher.fetchEntries(index, position, restorableTimeMs);
            if (reply instanceof LogGap gap) {
                endChain(
                        gap.isHistoryLost()
                                ? "the shard has lost archived commits"
                                : "no replica has the entries after index=" + index);
                return false;
            }
            if (!(reply instanceof LogChunk chunk)) {
                long nowNs = fetcher.getMonotonicNs();
                retryTimeNs = nowNs + RETRY_DELAY_RATIO * (nowNs - startNs);
                throw new IOException(((Refusal) reply).reason());
            }
            hasReportedTime |= restorableTimeMs > 0;
            long startBytes = logBytes;
            chunk.entries().forEach(this::addEntry);
            remainingBytes.addAndGet(startBytes - logBytes);
            endIndex = Math.min(endIndex, chunk.commitIndex());
            if (chunk.entries().isEmpty() || endReason != null) {
                return false;
            }
        } while (index < endIndex && remainingBytes.get() > 0 && fetcher.getMonotonicNs() - startNs < MAX_FETCH_NS);
        return index < endIndex;
    }

    private void addEntry(LogEntry entry) {
        if (endReason != null) {
            return;
        }
        if (entry.index() != index + 1) {
            throw new IllegalStateException(
                    "index=" + entry.index() + " of shardId=" + shardId + " does not follow index=" + index);
        }
        if (Replica.isBatch(entry)) {
            SystemBatch batch = SystemBatch.extractBatch(entry.payload());
            endReason = findDiscontinuity(batch);
            if (endReason != null) {
                return;
            }
            applyBatch(batch);
        } else if (endsWithReversal()) {
            timeReversals.add(timeReversals.removeLast().withIndex(index + 1));
        }
        index++;
        logBytes += entry.payload().length;
        unwrittenEntries.add(entry);
    }

    /** During a recovery or a restore, no cut is consistent. A base waits for its end. */
    private @Nullable String findDiscontinuity(SystemBatch batch) {
        if (!batch.summary().followsPosition(position)) {
            return "the shard has lost archived commits";
        }
        if (Terms.getRecoveryEpoch(batch.summary().getPosition(position).term())
                != Terms.getRecoveryEpoch(position.term())) {
            return "the shard was recovered";
        }
        return batch.hasRestoreStep() ? "the shard loads a backup" : null;
    }

    private void applyBatch(SystemBatch batch) {
        spareProof.recordBatch();
        BatchCounters next = batch.summary().getCounters();
        extendTrackedLoans(Math.max(throughMs, next.timeMs()));
        BatchFormat.applyBatch(batch.effects(), new RowStoreSink(systemRows));
        catalog.recordUses(batch.dependenciesByShardId().keySet(), next.timeMs());
        position = batch.summary().getPosition(position);
        if ((next.timeMs() < counters.timeMs() && !endsWithReversal()) || isFarBehind(next.timeMs())) {
            recordReversal(next.timeMs());
        }
        if (next.catalogVersion() != counters.catalogVersion()) {
            catalog.recordDeploy(next.catalogVersion(), TimeReversal.raiseTime(timeReversals, index, next.timeMs()));
        }
        counters = next;
        throughMs = next.timeMs();
    }

    private void extendTrackedLoans(long timeMs) {
        if (!loanEndMsByBorrowerShardId.isEmpty()) {
            for (int borrowerShardId : listBorrowerShardIds()) {
                loanEndMsByBorrowerShardId.computeIfPresent(borrowerShardId, (_, endMs) -> Math.max(endMs, timeMs));
            }
        }
    }

    /** Reports that the chain has all that the shard had acknowledged at timeMs. */
    void applyBarrierTime(long timeMs) {
        if (isFarBehind(timeMs)) {
            recordReversal(timeMs);
        }
        throughMs = endsWithReversal() ? timeMs : Math.max(timeMs, counters.timeMs());
    }

    private boolean isFarBehind(long timeMs) {
        return timeMs + MAX_BARRIER_ERROR_MS < throughMs;
    }

    private void recordReversal(long toMs) {
        timeReversals.add(TimeReversal.classifyReversal(index, throughMs, toMs, wallTimeMs.getAsLong()));
        catalog.limitDeployTimes(
                counters.catalogVersion(), timeReversals.getLast().boundaryMs());
    }

    private boolean endsWithReversal() {
        return !timeReversals.isEmpty() && timeReversals.getLast().index() == index;
    }
}
