package io.hotshard.client.core;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * The partitions with changes that precede a cursor and have not been delivered. A replay delivers these changes even if it
 * lacks the loans that have withheld them, so a consumer that omits a table needs no access to that table's loans.
 *
 * @param firstCommitIdsByHash each partition's commits with lower IDs have been delivered
 * @param isComplete whether no other partition has such changes
 */
public record WithheldPartitions(Map<Long, Long> firstCommitIdsByHash, boolean isComplete) {
    /** Bounds the size of a cursor. */
    static final int MAX_PARTITION_COUNT = 64;

    static final WithheldPartitions NONE = new WithheldPartitions(Map.of(), true);

    void encode(ByteWriter writer) {
        writer.writeVarLong(firstCommitIdsByHash.size());
        firstCommitIdsByHash.forEach((hash, commitId) -> {
            writer.writeLong(hash);
            writer.writeLong(commitId);
        });
        writer.writeBoolean(isComplete);
    }

    static WithheldPartitions decode(ByteReader reader) {
        Map<Long, Long> firstCommitIdsByHash = new TreeMap<>();
        for (int count = reader.readLength(); count > 0; count--) {
            firstCommitIdsByHash.put(reader.readLong(), reader.readLong());
        }
        return new WithheldPartitions(firstCommitIdsByHash, reader.readBoolean());
    }
}
