package io.hotshard.cluster.feed;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.engine.loan.StoredLoans;
import io.hotshard.engine.move.Claim;
import io.hotshard.engine.move.StoredMoves;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.CommitHeader;
import io.hotshard.protocol.feed.LoanUpdate;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The system rows of one batch that determine how its other effects are delivered. */
public final class BatchSummary implements EffectSink {
    private final List<ShardRange> adoptedRanges = new ArrayList<>();

    /** The last value of each changed loan record, which is empty if the loan has ended. */
    private final Map<Long, ByteReader> loanRecordsById = new LinkedHashMap<>();

    private final Map<Integer, Boolean> isFencedByShardId = new LinkedHashMap<>();
    private BatchCounters counters = BatchCounters.NONE;
    private @Nullable List<Claim> claims;
    private @Nullable HistoryPosition termStart;
    private HistoryPosition previousTermEnd = HistoryPosition.NONE;

    public BatchSummary(byte[] batch) {
        BatchFormat.applyBatch(batch, this);
    }

    public BatchCounters getCounters() {
        return counters;
    }

    /** Returns the claims at the end of the batch, or null if it has not changed them. */
    @Nullable
    List<Claim> getClaims() {
        return claims;
    }

    boolean changesLoans() {
        return !loanRecordsById.isEmpty() || !isFencedByShardId.isEmpty();
    }

    /** Returns the batch's changes to the loans of tableIds in ranges. Call it once. */
    LoanUpdate createLoanUpdate(int changeOffset, CommitHeader commit, List<ShardRange> ranges, BitSet tableIds) {
        Map<Long, List<Long>> lentHashesByLoanId = new LinkedHashMap<>();
        loanRecordsById.forEach((loanId, value) -> lentHashesByLoanId.put(
                loanId,
                value.hasRemaining()
                        ? StoredLoans.decodeLentHashes(loanId, value, tableIds)
                                .filter(hash -> ShardRange.containsHash(ranges, hash))
                                .toList()
                        : List.of()));
        return new LoanUpdate(changeOffset, commit, ranges, false, lentHashesByLoanId, isFencedByShardId);
    }

    /** Returns false if the batch does not directly follow cursor, or if a recovery replaces the range's history in it. */
    boolean continuesHistory(RangeCursor cursor) {
        return followsPosition(cursor.position()) && !cursor.range().overlapsAny(adoptedRanges);
    }

    /** Returns false if the batch starts a term whose predecessor has not ended at previous. */
    public boolean followsPosition(HistoryPosition previous) {
        return termStart == null || termStart.isInSameTerm(previous) || previousTermEnd.equals(previous);
    }

    /** Returns the batch's position, given that of its predecessor. */
    public HistoryPosition getPosition(HistoryPosition previous) {
        return Objects.requireNonNullElse(termStart, previous).withLastId(counters.lastId());
    }

    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        if (!SystemTables.isSystemTable(tableId)) {
            return;
        }
        ByteReader reader = new ByteReader(value, offset, length);
        if (BatchCounters.isCountersRow(tableId, firstKey)) {
            counters = BatchCounters.decodeRow(reader);
        } else if (StoredHistory.isTermStartRow(tableId, firstKey)) {
            termStart = HistoryPosition.decode(reader);
        } else if (StoredHistory.isTermEndRow(tableId, firstKey)) {
            previousTermEnd = HistoryPosition.decode(reader);
        } else if (tableId == SystemTables.LOANS) {
            loanRecordsById.put(firstKey, reader);
        } else if (tableId == SystemTables.LENDING_EPOCHS) {
            isFencedByShardId.put((int) firstKey, StoredLoans.isFence(reader));
        } else if (tableId == SystemTables.MOVES) {
            List<Claim> newClaims = StoredMoves.decodeClaims(tableId, firstKey, reader);
            claims = newClaims == null ? claims : newClaims;
            adoptedRanges.addAll(StoredMoves.decodeAdoptedRanges(tableId, firstKey, reader));
        }
    }

    @Override
    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        if (tableId == SystemTables.LOANS) {
            loanRecordsById.put(firstKey, new ByteReader());
        } else if (tableId == SystemTables.LENDING_EPOCHS) {
            isFencedByShardId.put((int) firstKey, false);
        }
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {}
}
