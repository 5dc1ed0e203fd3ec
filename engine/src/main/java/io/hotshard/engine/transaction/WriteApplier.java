package io.hotshard.engine.transaction;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.transaction.WriteSet.Write;
import org.jspecify.annotations.Nullable;

/** Makes a successful function's writes take effect: each in its loan, in the row cache or in the store. */
public final class WriteApplier {
    private final WriteSet writeSet;
    private final LendableAccesses accesses;
    private final EffectWriter effects;
    private final RowCache rowCache;
    private final ByteWriter storedValue = new ByteWriter();

    public WriteApplier(WriteSet writeSet, LendableAccesses accesses, EffectWriter effects, RowCache rowCache) {
        this.writeSet = writeSet;
        this.accesses = accesses;
        this.effects = effects;
        this.rowCache = rowCache;
    }

    public void applyWrites() {
        rowCache.commitChanges();
        for (int index = 0; index < writeSet.getWriteCount(); index++) {
            applyWrite(writeSet.getWrite(index));
        }
    }

    private void applyWrite(Write write) {
        byte[] values = writeSet.getValues().getArray();
        boolean deleted = write.length == WriteSet.DELETED;
        if (write.borrowedRow != null) {
            write.borrowedRow.writeValue(values, write.offset, write.length);
            return;
        }
        if (deleted) {
            effects.deleteRow(write.partitionHash, write.tableId, write.firstKey, write.secondKey);
        } else {
            effects.putRow(
                    write.partitionHash,
                    write.tableId,
                    write.firstKey,
                    write.secondKey,
                    values,
                    write.offset,
                    write.length);
        }
    }

    /** Returns why the write set is refused if it would add to the rows of a shard that is out of memory, or null. */
    @Nullable
    public String findGrowthRefusal(@Nullable String localRefusal) {
        if (localRefusal != null && growsLocalRows()) {
            return localRefusal;
        }
        return accesses.mayHaveFullOwner() ? findOwnerRefusal() : null;
    }

    private @Nullable String findOwnerRefusal() {
        long growthBytes = 0;
        int fullShardId = 0;
        for (int index = 0; index < writeSet.getWriteCount(); index++) {
            Write write = writeSet.getWrite(index);
            if (write.borrowedRow != null && !write.borrowedRow.canGrow()) {
                growthBytes += getRowBytes(write.length) - getRowBytes(write.borrowedRow.getValueLength());
                fullShardId = write.borrowedRow.getOwnerShardId();
            }
        }
        return growthBytes > 0
                ? "shard " + fullShardId + " is out of memory, so the rows that it lends cannot grow"
                : null;
    }

    private boolean growsLocalRows() {
        rowCache.flush();
        long growthBytes = rowCache.measureGrowthBytes();
        for (int index = 0; index < writeSet.getWriteCount(); index++) {
            Write write = writeSet.getWrite(index);
            if (write.borrowedRow == null) {
                storedValue.clear();
                int storedLength = effects.getRows()
                        .get(write.partitionHash, write.tableId, write.firstKey, write.secondKey, storedValue);
                growthBytes += getRowBytes(write.length) - getRowBytes(storedLength);
            }
        }
        return growthBytes > 0;
    }

    private static int getRowBytes(int valueLength) {
        return valueLength < 0 ? 0 : valueLength + 2 * Long.BYTES;
    }
}
