package io.hotshard.engine.move;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.move.MoveTable.AdoptedClaims;
import io.hotshard.engine.move.MoveTable.Arrivals;
import io.hotshard.engine.move.MoveTable.Claims;
import io.hotshard.engine.move.MoveTable.Incoming;
import io.hotshard.engine.move.MoveTable.LastMove;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.RangeCursor.Handoff;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the records of {@link MoveTable} by which the change feed follows a range, on any replica. */
public final class StoredMoves {
    /** Release 0.4.0 reads only the record of the latest arrivals, and has dropped the earlier ones. */
    private static final int MAX_LATEST_ARRIVAL_COUNT = 256;

    private static final long LATEST_ARRIVALS_KEY = 0;

    /** The first batch after the entry at logIndex, and after position, has activated a move. */
    public record Arrival(int sourceShardId, long moveId, long logIndex, HistoryPosition position) {}

    private StoredMoves() {}

    /** No arrival is ever deleted, since the leader does not know how much log the other replicas retain. */
    static void recordArrival(MoveTable table, Arrival arrival) {
        List<Arrival> latest = listWithArrival(table, LATEST_ARRIVALS_KEY, arrival);
        if (latest.size() > MAX_LATEST_ARRIVAL_COUNT) {
            Arrival oldest = latest.removeLast();
            table.writeRecord(
                    Arrivals.class, oldest.moveId, new Arrivals(listWithArrival(table, oldest.moveId, oldest)));
        }
        table.writeRecord(Arrivals.class, LATEST_ARRIVALS_KEY, new Arrivals(latest));
    }

    private static List<Arrival> listWithArrival(MoveTable table, long key, Arrival arrival) {
        List<Arrival> arrivals = new ArrayList<>(readArrivals(table.getRows(), key));
        arrivals.addFirst(arrival);
        return arrivals;
    }

    public static @Nullable Arrival findArrival(RowStore rows, Handoff handoff) {
        return Stream.of(LATEST_ARRIVALS_KEY, handoff.moveId())
                .flatMap(key -> readArrivals(rows, key).stream())
                .filter(arrival -> handoff.equals(new Handoff(arrival.sourceShardId, arrival.moveId)))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether release 0.4.0 can have dropped an arrival. */
    public static boolean hasDroppedArrivals(RowStore rows) {
        return readArrivals(rows, LATEST_ARRIVALS_KEY).size() == MAX_LATEST_ARRIVAL_COUNT;
    }

    /** Returns whether a later batch can activate handoff, which has moved range. */
    public static boolean canStillArrive(RowStore rows, Handoff handoff, ShardRange range) {
        Claims stored = MoveTable.readRecord(rows, Claims.class, 0);
        if (stored != null
                && range.overlapsAny(stored.claims().stream()
                        .filter(claim -> claim.generation() >= handoff.moveId())
                        .map(Claim::range)
                        .toList())) {
            return false;
        }
        LastMove lastMove = MoveTable.readRecord(rows, LastMove.class, handoff.sourceShardId());
        return lastMove == null || lastMove.moveId() < handoff.moveId() || isReceiving(rows, handoff);
    }

    public static boolean isReceiving(RowStore rows, Handoff handoff) {
        Incoming incoming = MoveTable.readRecord(rows, Incoming.class, 0);
        return incoming != null && incoming.moveId() == handoff.moveId();
    }

    /** Returns the claims to all hashes in a system row, or null if it holds something else. */
    public static @Nullable List<Claim> decodeClaims(int tableId, long firstKey, ByteReader value) {
        Claims stored = MoveTable.decodeRecord(Claims.class, tableId, firstKey, value);
        return stored == null ? null : stored.claims();
    }

    /** Returns the ranges whose claims a recovery has adopted according to a system row. */
    public static List<ShardRange> decodeAdoptedRanges(int tableId, long firstKey, ByteReader value) {
        AdoptedClaims adopted = MoveTable.decodeRecord(AdoptedClaims.class, tableId, firstKey, value);
        if (adopted == null) {
            return List.of();
        }
        Stream<ShardRange> ranges =
                adopted.claims().stream().map(Claim::range).filter(range -> range.shardId() != Frames.NO_SHARD);
        return Stream.concat(ranges, adopted.lostArrivals().stream()).toList();
    }

    /** Returns whether a system row holds the phase of a restore. */
    public static boolean isRestoreRow(int tableId, long firstKey, ByteReader value) {
        return MoveTable.decodeRecord(MoveTable.Restore.class, tableId, firstKey, value) != null;
    }

    private static List<Arrival> readArrivals(RowStore rows, long key) {
        Arrivals stored = MoveTable.readRecord(rows, Arrivals.class, key);
        return stored == null ? List.of() : stored.arrivals();
    }
}
