package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.KeyDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The start of a row of {@link SystemTables#SCHEDULED_CALLS}. Partitions can share a hash, so the function's home kind and
 * homeDigest identify the call's partition.
 *
 * <pre>
 * scheduled call = homeHash:8 [DIGEST_MARKER:4 homeDigest:32] functionId:4 arguments
 * </pre>
 *
 * @param homeDigest the whole {@link KeyDigest} of a String, UUID or byte[] partition ID; null for an integer
 */
@SuppressWarnings("ArrayRecordComponent")
public record ScheduledCallHeader(long homeHash, byte @Nullable [] homeDigest, int functionId) {
    /** The wire format reserves this function ID. */
    private static final int DIGEST_MARKER = 3;

    /** Advances row to the arguments. */
    public static ScheduledCallHeader decodeHeader(ByteReader row) {
        long homeHash = row.readLong();
        int functionId = row.readInt();
        return functionId == DIGEST_MARKER
                ? new ScheduledCallHeader(homeHash, row.readBytes(KeyDigest.DIGEST_BYTES), row.readInt())
                : new ScheduledCallHeader(homeHash, null, functionId);
    }

    public void encodeHeader(ByteWriter row) {
        row.writeLong(homeHash);
        if (homeDigest != null) {
            row.writeInt(DIGEST_MARKER);
            row.writeBytes(homeDigest);
        }
        row.writeInt(functionId);
    }

    /** An integer ID, whose digest is null, names every partition of its kind with its hash. */
    public boolean hasHome(long partitionHash, byte @Nullable [] digest) {
        return homeHash == partitionHash && (homeDigest == null || digest == null || Arrays.equals(homeDigest, digest));
    }
}
