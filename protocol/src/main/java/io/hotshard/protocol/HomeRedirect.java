package io.hotshard.protocol;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * The reply that sends a call to another partition. A write with a computed home first visits its record partition, which
 * depends only on its function and request ID. Its result there, the <em>home record</em>, is a redirect to RECORDED_HOME.
 * If a later version selects another home, the result in the recorded home is a further record.
 *
 * <pre>
 * target:1 partitionHash:8 [catalogVersion:8 keySalt:8 [partitionHash:8]]
 * </pre>
 *
 * Release 0.4.0's client reads only the first two fields, so a node looks up the result behind a record with a salt. The first hash of such a
 * record names the record's own partition, and the second the home.
 *
 * @param catalogVersion the version of the application that stored the record. A restore and cluster version 2 store none.
 * @param keySalt 0, or what the home XORs into the low half of the request ID, since it can have an earlier record under that ID
 */
public record HomeRedirect(Target target, long partitionHash, long catalogVersion, long keySalt) {
    public static final long NO_VERSION = Long.MIN_VALUE;

    private static final PartitionKind RECORD_KIND = PartitionKind.define("homeRecord");
    private static final Target[] TARGETS = Target.values();

    /** Ordinals are wire and storage values. */
    public enum Target {
        /** The home that the arguments declare, or that the running version computes for a read. */
        HOME,
        RECORD_PARTITION,
        RECORDED_HOME,
        /** The first partition that has yet to get {@link CallFrame#CONFIRM_EXPIRY_FUNCTION_ID}. */
        UNCONFIRMED_RANGE
    }

    public HomeRedirect(Target target, long partitionHash) {
        this(target, partitionHash, NO_VERSION, 0);
    }

    /** It changes the variant bits, so a salted ID equals no client's. */
    public static long computeKeySalt(long catalogVersion) {
        return RECORD_KIND.hashPartition(catalogVersion) >>> 2 | 1L << (Long.SIZE - 2);
    }

    /** Returns whether a call that follows this redirect needs a {@link HomeLink}. */
    public boolean hasLink() {
        return catalogVersion != NO_VERSION || keySalt != 0;
    }

    /** Returns the hash of the partition that stores a request's home record. It is a storage format. */
    public static long hashRecordPartition(int functionId, long requestIdHigh, long requestIdLow) {
        long functionHash = RECORD_KIND.hashPartition(functionId);
        return RECORD_KIND.hashPartition(RECORD_KIND.hashPartition(functionHash + requestIdHigh) + requestIdLow);
    }

    /** sourceHash is the partition that replies. */
    public byte[] encodeReply(long sourceHash) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(ReplyFrame.HOME_REDIRECT);
        writer.writeByte(target.ordinal());
        writer.writeLong(keySalt == 0 ? partitionHash : sourceHash);
        if (hasLink()) {
            writer.writeLong(catalogVersion);
            writer.writeLong(keySalt);
        }
        if (keySalt != 0) {
            writer.writeLong(partitionHash);
        }
        return writer.toByteArray();
    }

    /** Encodes a redirect without a salt. */
    public byte[] encodeReply() {
        assert keySalt == 0 : this;
        return encodeReply(partitionHash);
    }

    /** reader has the rest of a reply, after its first byte. */
    public static HomeRedirect decode(ByteReader reader) {
        Target target = reader.readEnum(TARGETS);
        long firstHash = reader.readLong();
        if (!reader.hasRemaining()) {
            return new HomeRedirect(target, firstHash);
        }
        long catalogVersion = reader.readLong();
        long keySalt = reader.readLong();
        return new HomeRedirect(target, keySalt == 0 ? firstHash : reader.readLong(), catalogVersion, keySalt);
    }
}
