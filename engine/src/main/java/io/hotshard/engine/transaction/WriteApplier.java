package io.hotshard.engine.transaction;

import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.storage.rows.RowStore;
import org.jspecify.annotations.Nullable;

/** Makes a successful function's writes take effect: each in its loan, in the row cache or in the store. */
public final class WriteApplier {
    private final AccessSet accessSet;
    private final LendableAccesses accesses;
    private final EffectWriter effects;
    private final RowCache rowCache;

    public WriteApplier(AccessSet accessSet, LendableAccesses accesses, EffectWriter effects, RowCache rowCache) {
        this.accessSet = accessSet;
        this.accesses = accesses;
        this.effects = effects;
        this.rowCache = rowCache;
    }

    public void applyWrites() {
        rowCache.commitChanges();
        byte[] values = accessSet.getValues().getArray();
        for (int index = 0; index < accessSet.getAccessCount(); index++) {
            RowAccess access = accessSet.getAccess(index);
            if (access.isWritten()) {
                applyWrite(access, values);
            }
        }
    }

    private void applyWrite(RowAccess write, byte[] values) {
        if (write.borrowedRow != null) {
            write.borrowedRow.writeValue(write, values, write.offset, getValueLength(write));
        } else if (write.type == RowAccess.PUT) {
            // Without a deletion, each put has found its own originals or no row.
            if (accessSet.hasDeletion()) {
                effects.deleteCollidingRow(write, values);
            }
            effects.putRow(write, values);
        } else {
            effects.deleteRow(write.partitionHash, write.tableId, write.firstKey, write.secondKey);
        }
    }

    /** Returns why the write set is refused if it would add to the rows of a shard that is out of memory, or null. */
    @Nullable
    public String findGrowthRefusal(@Nullable String localRefusal) {
        if (localRefusal != null && measureLocalGrowthBytes() > 0) {
            return localRefusal;
        }
        return findOwnerRefusal(0);
    }

    /** Returns why the write set is refused if it would add more than maxGrowthBytes to the rows of full owners, or null. */
    public @Nullable String findOwnerRefusal(int maxGrowthBytes) {
        return accesses.mayHaveFullOwner() ? findRefusalOfFullOwner(maxGrowthBytes) : null;
    }

    private @Nullable String findRefusalOfFullOwner(int maxGrowthBytes) {
        long growthBytes = 0;
        int fullShardId = 0;
        for (int index = 0; index < accessSet.getAccessCount(); index++) {
            RowAccess write = accessSet.getAccess(index);
            if (write.isWritten() && write.borrowedRow != null && !write.borrowedRow.canGrow()) {
                growthBytes +=
                        getRowBytes(getValueLength(write)) - getRowBytes(write.borrowedRow.getValueLength(write));
                fullShardId = write.borrowedRow.getOwnerShardId();
            }
        }
        return growthBytes > maxGrowthBytes
                ? "shard " + fullShardId + " is out of memory or disk space, so the rows that it lends cannot grow"
                : null;
    }

    /** Returns by how much the write set would grow the rows of this shard. It is negative if they would shrink. */
    public long measureLocalGrowthBytes() {
        rowCache.flush();
        long growthBytes = rowCache.measureGrowthBytes();
        for (int index = 0; index < accessSet.getAccessCount(); index++) {
            RowAccess write = accessSet.getAccess(index);
            if (write.isWritten() && write.borrowedRow == null) {
                int storedLength = effects.getRows()
                        .get(write.partitionHash, write.tableId, write.firstKey, write.secondKey, null);
                growthBytes += getRowBytes(getValueLength(write)) - getRowBytes(storedLength);
            }
        }
        return growthBytes;
    }

    private static int getValueLength(RowAccess write) {
        return write.type == RowAccess.PUT ? write.length : RowStore.ABSENT;
    }

    private static int getRowBytes(int valueLength) {
        return valueLength < 0 ? 0 : valueLength + 2 * Long.BYTES;
    }
}
