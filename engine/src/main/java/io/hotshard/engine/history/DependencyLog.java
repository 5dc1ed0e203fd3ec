package io.hotshard.engine.history;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.rows.RowStore;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * The DEPENDENCIES system table. A batch writes one row, however many peers it has heard. Row 0 has all dependencies, and
 * each later row those that one batch has changed: {@code { shardId:var position }*}.
 */
final class DependencyLog {
    /** With 1,000 peers, rewriting row 0 then adds about 200 bytes to the average batch. */
    static final int MAX_ROW_COUNT = 64;

    interface Peer {
        int getShardId();

        HistoryPosition getDependency();
    }

    private final EffectSink effects;
    private final ByteWriter row = new ByteWriter();

    /** An upper bound until this term's first write. */
    private int rowCount = MAX_ROW_COUNT;

    DependencyLog(EffectSink effects) {
        this.effects = effects;
    }

    static Map<Integer, HistoryPosition> readPositionsByShardId(RowStore rows) {
        Map<Integer, HistoryPosition> positions = new TreeMap<>();
        rows.scanPartition(
                SystemTables.PARTITION_HASH, SystemTables.DEPENDENCIES, 0, 0, (_, _, _, _, value, length) -> {
                    decodeRow(new ByteReader(value, 0, length), positions);
                    return true;
                });
        return positions;
    }

    static void decodeRow(ByteReader value, Map<Integer, HistoryPosition> positionsByShardId) {
        while (value.hasRemaining()) {
            positionsByShardId.put(value.readVarInt(), HistoryPosition.decode(value));
        }
    }

    void logChanges(Collection<? extends Peer> changedPeers, Collection<? extends Peer> allPeers) {
        if (rowCount < MAX_ROW_COUNT && changedPeers.size() < allPeers.size()) {
            writeRow(rowCount++, changedPeers);
            return;
        }
        while (rowCount > 1) {
            effects.deleteRow(SystemTables.PARTITION_HASH, SystemTables.DEPENDENCIES, --rowCount, 0);
        }
        writeRow(0, allPeers);
    }

    private void writeRow(int key, Collection<? extends Peer> peers) {
        row.clear();
        for (Peer peer : peers) {
            if (!peer.getDependency().equals(HistoryPosition.NONE)) {
                row.writeVarLong(peer.getShardId());
                peer.getDependency().encode(row);
            }
        }
        effects.putRow(
                SystemTables.PARTITION_HASH, SystemTables.DEPENDENCIES, key, 0, row.getArray(), 0, row.getLength());
    }
}
