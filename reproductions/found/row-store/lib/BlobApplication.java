package sample;

import io.hotshard.api.*;
import java.util.List;

/** Stores rows whose content is a function of their keys and a version, so that a scan can verify every byte. */
public final class BlobApplication implements Application {
    static final PartitionKind OWNER = PartitionKind.define("owner");

    public record Blob(@PartitionId long ownerId, @Key long firstKey, @Key long secondKey, byte[] content) {}
    /** Writes rowCount rows of ownerId, whose keys advance by the strides. A negative length deletes them. */
    public record Range(long ownerId, long firstKey, long secondKey, long firstStride, long secondStride, int rowCount, int length, int version) {}
    public record WriteRequest(long homeId, List<Range> ranges, boolean isRejected) {}
    public record ScanRequest(long ownerId, long firstKey, long secondKey, int limit) {}
    /** Each row has four values: firstKey, secondKey, length, and version or -1 for damaged content. */
    public record ScanReply(String rows) {}

    static final Table<Blob> BLOBS = Table.define(1, "blobs", OWNER, Blob.class);
    static final Table<Blob> LENDABLE_BLOBS = Table.defineLendable(2, "lendableBlobs", OWNER, Blob.class);
    static final long MIN_LENDABLE_OWNER_ID = 1000;

    static Table<Blob> getTable(long ownerId) {
        return ownerId < MIN_LENDABLE_OWNER_ID ? BLOBS : LENDABLE_BLOBS;
    }

    static byte[] createContent(long firstKey, long secondKey, int length, int version) {
        byte[] content = new byte[length];
        for (int index = 0; index < Math.min(length, 251); index++) {
            content[index] = (byte) (version + index * (31 + 2 * firstKey + 14 * secondKey));
        }
        for (int offset = 251; offset < length; offset *= 2) {
            System.arraycopy(content, 0, content, offset, Math.min(offset, length - offset));
        }
        return content;
    }

    static Result<Empty> writeRanges(TransactionContext context, WriteRequest request) {
        for (Range range : request.ranges()) {
            for (int index = 0; index < range.rowCount(); index++) {
                long firstKey = range.firstKey() + index * range.firstStride();
                long secondKey = range.secondKey() + index * range.secondStride();
                if (range.length() < 0) {
                    context.delete(getTable(range.ownerId()), range.ownerId(), firstKey, secondKey);
                } else {
                    byte[] content = createContent(firstKey, secondKey, range.length(), range.version());
                    context.put(getTable(range.ownerId()), new Blob(range.ownerId(), firstKey, secondKey, content));
                }
            }
        }
        if (request.isRejected()) {
            throw new IllegalStateException("isRejected=true");
        }
        return Result.ok();
    }

    static Result<ScanReply> scanRows(TransactionContext context, ScanRequest request) {
        StringBuilder rows = new StringBuilder();
        for (Blob blob : context.scan(getTable(request.ownerId()), request.ownerId(), request.firstKey(), request.secondKey(), request.limit())) {
            int length = blob.content().length;
            int version = length == 0 ? 0 : blob.content()[0] & 255;
            boolean isIntact = java.util.Arrays.equals(blob.content(), createContent(blob.firstKey(), blob.secondKey(), length, version));
            rows.append(blob.firstKey()).append(',').append(blob.secondKey()).append(',').append(length).append(',');
            rows.append(isIntact ? version : -1).append(' ');
        }
        return Result.ok(new ScanReply(rows.toString()));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(BLOBS, LENDABLE_BLOBS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                TransactionFunction.define("writeRanges", WriteRequest.class, Empty.class)
                        .homeIn(OWNER, WriteRequest::homeId)
                        .writes(BlobApplication::writeRanges),
                TransactionFunction.define("scanRows", ScanRequest.class, ScanReply.class)
                        .homeIn(OWNER, ScanRequest::ownerId)
                        .reads(BlobApplication::scanRows));
    }
}
