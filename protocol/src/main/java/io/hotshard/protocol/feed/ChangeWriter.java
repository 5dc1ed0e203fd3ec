package io.hotshard.protocol.feed;

import io.hotshard.api.ChangeType;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.ShardRange;

/**
 * Encodes a sequence of changes, which a {@link ChangeReader} decodes.
 *
 * <pre>
 * commit    = COMMIT:1 timeMs:8 commitId:8 catalogVersion:var     applies to the rows that follow
 * partition = PARTITION:1 partitionHash:8                         does too
 * row       = (SNAPSHOT | PUT | DELETE):1 tableId:1 firstKey:var secondKey:var length:var value
 * reset     = RESET:1 firstHash:8 lastHash:8
 * </pre>
 */
public final class ChangeWriter {
    static final int COMMIT = 16;
    static final int PARTITION = 17;

    private final ByteWriter writer = new ByteWriter();
    private final ByteWriter unwrittenCommit = new ByteWriter();
    private long currentPartitionHash;

    public static byte[] encodeReset(ShardRange range) {
        ByteWriter reset = new ByteWriter();
        reset.writeByte(ChangeType.RESET.ordinal());
        reset.writeLong(range.firstHash());
        reset.writeLong(range.lastHash());
        return reset.toByteArray();
    }

    /** Must precede the first row. It takes no space unless a row follows. */
    public void startCommit(long timeMs, long commitId, long catalogVersion) {
        unwrittenCommit.clear();
        unwrittenCommit.writeByte(COMMIT);
        unwrittenCommit.writeLong(timeMs);
        unwrittenCommit.writeLong(commitId);
        unwrittenCommit.writeSignedVarLong(catalogVersion);
    }

    /** Writes all of a row but its value, for which {@link #writeValue} must follow. */
    public void writeKey(ChangeType type, long partitionHash, int tableId, long firstKey, long secondKey) {
        if (unwrittenCommit.getLength() > 0 || partitionHash != currentPartitionHash) {
            writer.writeBytes(unwrittenCommit.getArray(), 0, unwrittenCommit.getLength());
            unwrittenCommit.clear();
            currentPartitionHash = partitionHash;
            writer.writeByte(PARTITION);
            writer.writeLong(partitionHash);
        }
        writer.writeByte(type.ordinal());
        writer.writeByte(tableId);
        writer.writeSignedVarLong(firstKey);
        writer.writeSignedVarLong(secondKey);
    }

    public void writeValue(byte[] value, int offset, int length) {
        writer.writeSizedBytes(value, offset, length);
    }

    /** Appends the changes of other. A further row needs a new commit. */
    public void appendChanges(ChangeWriter other) {
        writer.writeBytes(other.writer.getArray(), 0, other.writer.getLength());
    }

    public byte[] toByteArray() {
        return writer.toByteArray();
    }
}
