package io.hotshard.cluster.archive;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.request.ResultVersionDetector;
import io.hotshard.replication.Replica;
import io.hotshard.storage.log.LogEntry;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One numbered object of a slice: a header block, and the blocks to which it points. A checkpoint also has the catalog
 * and each chain's system rows, as they are after the object's entries.
 *
 * @param prefix the object's first bytes, which spare a small object further reads
 */
record LogObject(ArchiveObjects objects, String name, Header header, int headerBytes, byte[] prefix) {
    private static final int PREFIX_BYTES = 16 * 1024;

    /** A block's position after the header. */
    record Extent(int offset, int length) {}

    /**
     * The first block.
     *
     * @param workerId lets a worker recognize its own object after a lost response
     * @param checkpointSequence that of this object, or of the last checkpoint before it
     */
    record Header(
            long workerId,
            long sequence,
            long checkpointSequence,
            List<ShardPart> parts,
            @Nullable Extent catalog) {}

    /**
     * A chain's progress after this object's entries.
     *
     * @param batchTimeMs the time of the last batch
     * @param throughMs the chain has every transaction that the shard acknowledged before this time
     * @param logBytes the size of all the chain's entries
     */
    record ShardPart(
            int shardId,
            long chainId,
            long index,
            long batchTimeMs,
            long throughMs,
            long logBytes,
            @Nullable Extent entries,
            @Nullable Extent systemRows) {}

    record Entries(List<LogEntry> entries) {}

    /** Collects the blocks of a new object. */
    static final class Builder {
        private final ArchiveObjects objects;
        private final String name;
        private final ByteWriter blocks = new ByteWriter();

        Builder(ArchiveObjects objects, String name) {
            this.objects = objects;
            this.name = name;
        }

        <R extends Record> Extent addBlock(Class<R> type, R value) {
            return appendBlock(objects.encodeBlock(name, type, value));
        }

        Extent addEntries(List<LogEntry> entries) {
            ResultVersionDetector versions = new ResultVersionDetector();
            entries.stream().filter(Replica::isBatch).forEach(entry -> versions.addBatch(entry.payload()));
            return appendBlock(
                    objects.encodeBlock(name, Entries.class, new Entries(entries), versions.getClusterVersion()));
        }

        private Extent appendBlock(byte[] block) {
            int offset = blocks.getLength();
            blocks.writeBytes(block);
            return new Extent(offset, blocks.getLength() - offset);
        }

        byte[] encodeObject(Header header) {
            byte[] headerBlock = objects.encodeBlock(name, Header.class, header);
            byte[] content = Arrays.copyOf(headerBlock, headerBlock.length + blocks.getLength());
            System.arraycopy(blocks.getArray(), 0, content, headerBlock.length, blocks.getLength());
            return content;
        }
    }

    static LogObject readHeader(ArchiveObjects objects, String name) throws IOException {
        byte[] prefix = objects.readBytes(name, 0, PREFIX_BYTES);
        int headerBytes = objects.readBlockBytes(name, prefix);
        byte[] headerBlock = headerBytes <= prefix.length ? prefix : objects.readBytes(name, 0, headerBytes);
        return new LogObject(objects, name, objects.decodeBlock(name, Header.class, headerBlock), headerBytes, prefix);
    }

    ShardPart getPart(int shardId, long chainId) throws IOException {
        ShardPart part = findPart(shardId, chainId);
        if (part == null) {
            throw objects.createDamageError(name, "it lacks shardId=" + shardId + " with chainId=" + chainId);
        }
        return part;
    }

    @Nullable
    ShardPart findPart(int shardId, long chainId) {
        for (ShardPart part : header.parts()) {
            if (part.shardId() == shardId && part.chainId() == chainId) {
                return part;
            }
        }
        return null;
    }

    /** Returns the entries of part after afterIndex. Throws if earlier objects should have had some of them. */
    List<LogEntry> readEntries(ShardPart part, long afterIndex) throws IOException {
        return selectEntries(part, readAllEntries(part), afterIndex);
    }

    List<LogEntry> readAllEntries(ShardPart part) throws IOException {
        return part.entries() == null
                ? List.of()
                : readBlock(Entries.class, part.entries()).entries();
    }

    /** Does what {@link #readEntries} does, given the result of {@link #readAllEntries}. */
    List<LogEntry> selectEntries(ShardPart part, List<LogEntry> entries, long afterIndex) throws IOException {
        if (part.index() - entries.size() > afterIndex) {
            throw objects.createDamageError(
                    name, "its entries of shardId=" + part.shardId() + " do not follow index=" + afterIndex);
        }
        return entries.stream().filter(entry -> entry.index() > afterIndex).toList();
    }

    /** Returns the system rows as a batch. Requires a checkpoint. */
    byte[] readSystemRows(ShardPart part) throws IOException {
        return readBlock(ArchiveObjects.Content.class, part.systemRows()).bytes();
    }

    /** Requires a checkpoint. */
    StreamCatalog readCatalog() throws IOException {
        return readBlock(StreamCatalog.class, header.catalog());
    }

    /** Returns the blocks after the header, in ascending order. */
    List<Extent> listExtents() {
        return Stream.concat(
                        header.parts().stream().flatMap(part -> Stream.of(part.entries(), part.systemRows())),
                        Stream.ofNullable(header.catalog()))
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingInt(Extent::offset))
                .toList();
    }

    /** Verifies the adjacent blocks of extents, which must be in ascending order, with at most one read. */
    void verifyBlocks(List<Extent> extents) throws IOException {
        int firstOffset = extents.getFirst().offset();
        byte[] bytes = readExtent(new Extent(
                firstOffset, extents.getLast().offset() + extents.getLast().length() - firstOffset));
        for (Extent extent : extents) {
            int start = Math.min(extent.offset() - firstOffset, bytes.length);
            objects.verifyBlock(
                    name, Arrays.copyOfRange(bytes, start, Math.min(start + extent.length(), bytes.length)));
        }
    }

    private <R extends Record> R readBlock(Class<R> type, @Nullable Extent extent) throws IOException {
        if (extent == null) {
            throw objects.createDamageError(name, "it is not the checkpoint that a later object names");
        }
        return objects.decodeBlock(name, type, readExtent(extent));
    }

    private byte[] readExtent(Extent extent) throws IOException {
        int offset = headerBytes + extent.offset();
        return offset + extent.length() <= prefix.length
                ? Arrays.copyOfRange(prefix, offset, offset + extent.length())
                : objects.readBytes(name, offset, extent.length());
    }
}
