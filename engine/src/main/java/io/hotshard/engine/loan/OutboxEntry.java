package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * A part of a row of the OUTBOX system table. The row's key is (ALL_OWNERS, outboxKey), and its value is:
 *
 * <pre>
 * { ownerShardId:var isCopy:1 length:var content }*
 * </pre>
 *
 * A row of system schema 1 has the key (ownerShardId, outboxKey), and its value is the content of one return.
 *
 * @param content {@code loanId:var} and a {@link Loan} if isCopy, and otherwise {@link ReturnedRows}
 */
record OutboxEntry(int ownerShardId, boolean isCopy, byte[] content) {
    /** Sorts after the rows of system schema 1, which are older. */
    static final long ALL_OWNERS = Integer.MAX_VALUE;

    static void writeEntry(ByteWriter row, int ownerShardId, boolean isCopy, ByteWriter content) {
        row.writeVarLong(ownerShardId);
        row.writeBoolean(isCopy);
        row.writeSizedBytes(content.getArray(), 0, content.getLength());
    }

    /** Returns those of a row's entries whose owner's shard ID matches ownerFilter. */
    static List<OutboxEntry> decodeRow(long firstKey, byte[] value, int length, IntPredicate ownerFilter) {
        List<OutboxEntry> entries = new ArrayList<>();
        boolean hasHeaders = firstKey == ALL_OWNERS;
        for (ByteReader reader = new ByteReader(value, 0, length); reader.hasRemaining(); ) {
            int ownerShardId = hasHeaders ? reader.readVarInt() : (int) firstKey;
            boolean isCopy = hasHeaders && reader.readBoolean();
            int offset = reader.skipBytes(hasHeaders ? reader.readLength() : length);
            if (ownerFilter.test(ownerShardId)) {
                entries.add(
                        new OutboxEntry(ownerShardId, isCopy, Arrays.copyOfRange(value, offset, reader.getPosition())));
            }
        }
        return entries;
    }

    /** Passes action the entries of one owner among a borrower's rows, oldest first. */
    static void visitEntries(RowStore rows, int ownerShardId, Consumer<OutboxEntry> action) {
        rows.scanPartition(
                SystemTables.PARTITION_HASH, SystemTables.OUTBOX, 0, 0, (_, _, firstKey, _, value, length) -> {
                    decodeRow(firstKey, value, length, shardId -> shardId == ownerShardId)
                            .forEach(action);
                    return true;
                });
    }

    /** Returns the loan if this entry is the copy of one above lastLoggedId. */
    Optional<Loan> findCopyAbove(long lastLoggedId) {
        if (!isCopy) {
            return Optional.empty();
        }
        ByteReader reader = new ByteReader(content);
        return Optional.of(Loan.decode(reader.readVarLong(), reader)).filter(loan -> loan.loanId > lastLoggedId);
    }
}
