package io.hotshard.engine.move;

import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.move.MoveTable.Epochs;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;

/**
 * Tells a range's current results from the copies that an earlier ownership or an aborted move left behind.
 *
 * <p>Result files are immutable, so such copies stay until they expire. They are harmless to lookups, but a move that
 * sent them on would multiply them. Each arrival of a range therefore starts an epoch, with which every result of the
 * range then begins. An epoch is one byte; once it has wrapped around, a stale copy can be sent, which is only waste.
 */
public final class ResultEpochs {
    private final MoveTable table;
    private RangeMap epochsByRange = RangeMap.UNASSIGNED;
    private int lastEpoch;

    ResultEpochs(MoveTable table) {
        this.table = table;
        Epochs stored = table.readRecord(Epochs.class);
        if (stored != null) {
            epochsByRange = new RangeMap(stored.ranges());
            lastEpoch = stored.lastEpoch();
        }
    }

    public byte getEpoch(long partitionHash) {
        return (byte) epochsByRange.findShardId(partitionHash);
    }

    /** Makes all present results of range stale. The shard must not own any of it. */
    void startEpoch(ShardRange range) {
        epochsByRange = epochsByRange.withRange(range.withShardId(++lastEpoch));
        table.writeRecord(Epochs.class, new Epochs(epochsByRange.getRanges(), lastEpoch));
    }

    /** Returns a sink that overwrites the epoch of each arriving result, and passes all effects on to target. */
    EffectSink createImportSink(EffectSink target) {
        return new EffectSink() {
            @Override
            public void putRow(
                    long partitionHash,
                    int tableId,
                    long firstKey,
                    long secondKey,
                    byte[] value,
                    int offset,
                    int length) {
                target.putRow(partitionHash, tableId, firstKey, secondKey, value, offset, length);
            }

            @Override
            public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
                target.deleteRow(partitionHash, tableId, firstKey, secondKey);
            }

            @Override
            public void addResult(
                    long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
                result[offset] = getEpoch(partitionHash);
                target.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
            }
        };
    }
}
