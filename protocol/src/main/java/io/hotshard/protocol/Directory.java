package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Maps partition hashes to shards, and shards to nodes. Node and shard IDs are list indexes. Immutable. */
public final class Directory {
    /** The shard owns the signed hashes from startHash up to the next range's. */
    public record HashRange(long startHash, int shardId) {}

    private final long version;
    private final List<String> nodeAddresses;
    private final List<List<Integer>> replicaNodeIdsByShard;
    private final long[] startHashes;
    private final int[] shardIds;

    /**
     * Creates a directory.
     *
     * @param nodeAddresses host:port of each node
     * @param replicaNodeIdsByShard the replicas of each shard, with the preferred leader first
     * @param ranges in ascending order, starting at Long.MIN_VALUE
     */
    public Directory(
            long version,
            List<String> nodeAddresses,
            List<List<Integer>> replicaNodeIdsByShard,
            List<HashRange> ranges) {
        this.version = version;
        this.nodeAddresses = List.copyOf(nodeAddresses);
        this.replicaNodeIdsByShard =
                replicaNodeIdsByShard.stream().map(List::copyOf).toList();
        this.startHashes = ranges.stream().mapToLong(HashRange::startHash).toArray();
        this.shardIds = ranges.stream().mapToInt(HashRange::shardId).toArray();
        if (startHashes.length == 0 || startHashes[0] != Long.MIN_VALUE) {
            throw new MalformedDataException("the first hash range does not start at Long.MIN_VALUE");
        }
    }

    public long getVersion() {
        return version;
    }

    public int getNodeCount() {
        return nodeAddresses.size();
    }

    public String getNodeAddress(int nodeId) {
        return nodeAddresses.get(nodeId);
    }

    public int getShardCount() {
        return replicaNodeIdsByShard.size();
    }

    public List<Integer> getReplicaNodeIds(int shardId) {
        return replicaNodeIdsByShard.get(shardId);
    }

    public int findShardId(long partitionHash) {
        int index = Arrays.binarySearch(startHashes, partitionHash);
        return shardIds[index >= 0 ? index : -index - 2];
    }

    public byte[] encodeFrame() {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.DIRECTORY, Frames.NO_SHARD);
        writer.writeVarLong(version);
        writer.writeVarLong(nodeAddresses.size());
        nodeAddresses.forEach(writer::writeString);
        writer.writeVarLong(replicaNodeIdsByShard.size());
        for (List<Integer> nodeIds : replicaNodeIdsByShard) {
            writer.writeVarLong(nodeIds.size());
            nodeIds.forEach(writer::writeVarLong);
        }
        writer.writeVarLong(startHashes.length);
        for (int index = 0; index < startHashes.length; index++) {
            writer.writeLong(startHashes[index]);
            writer.writeVarLong(shardIds[index]);
        }
        return writer.toByteArray();
    }

    public static Directory decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        return new Directory(
                reader.readVarLong(),
                readList(reader, reader::readString),
                readList(reader, () -> readList(reader, reader::readVarInt)),
                readList(reader, () -> new HashRange(reader.readLong(), reader.readVarInt())));
    }

    private static <T> List<T> readList(ByteReader reader, Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            elements.add(elementReader.get());
        }
        return elements;
    }
}
