package io.hotshard.protocol;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * The reply that sends a call to another partition. A write with a computed home first visits its record partition, which
 * depends only on its function and request ID. Its result there, the <em>home record</em>, is a redirect to RECORDED_HOME.
 */
public record HomeRedirect(Target target, long partitionHash) {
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

    /** Returns the hash of the partition that stores a request's home record. It is a storage format. */
    public static long hashRecordPartition(int functionId, long requestIdHigh, long requestIdLow) {
        long functionHash = RECORD_KIND.hashPartition(functionId);
        return RECORD_KIND.hashPartition(RECORD_KIND.hashPartition(functionHash + requestIdHigh) + requestIdLow);
    }

    public byte[] encodeReply() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(ReplyFrame.HOME_REDIRECT);
        writer.writeByte(target.ordinal());
        writer.writeLong(partitionHash);
        return writer.toByteArray();
    }

    static HomeRedirect decode(ByteReader reader) {
        return new HomeRedirect(reader.readEnum(TARGETS), reader.readLong());
    }
}
