package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns the signed partition hashes from firstHash through lastHash to a shard, or to {@link Frames#NO_SHARD}. */
public record ShardRange(long firstHash, long lastHash, int shardId) {
    public ShardRange {
        if (firstHash > lastHash) {
            throw new MalformedDataException("firstHash=" + firstHash + " exceeds lastHash=" + lastHash);
        }
    }

    public boolean containsHash(long partitionHash) {
        return partitionHash >= firstHash && partitionHash <= lastHash;
    }

    public static boolean containsHash(List<ShardRange> ranges, long partitionHash) {
        for (ShardRange range : ranges) {
            if (range.containsHash(partitionHash)) {
                return true;
            }
        }
        return false;
    }

    public boolean overlapsAny(List<ShardRange> others) {
        return others.stream().anyMatch(other -> other.firstHash <= lastHash && firstHash <= other.lastHash);
    }

    public ShardRange withShardId(int newShardId) {
        return new ShardRange(firstHash, lastHash, newShardId);
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(firstHash);
        writer.writeLong(lastHash);
        writer.writeVarLong(shardId + 1L);
    }

    public static void encodeList(List<ShardRange> ranges, ByteWriter writer) {
        writer.writeVarLong(ranges.size());
        ranges.forEach(range -> range.encode(writer));
    }

    public static List<ShardRange> decodeList(ByteReader reader) {
        return IntStream.range(0, reader.readLength())
                .mapToObj(index -> decode(reader))
                .toList();
    }

    public static ShardRange decode(ByteReader reader) {
        return new ShardRange(reader.readLong(), reader.readLong(), reader.readVarInt() - 1);
    }
}
