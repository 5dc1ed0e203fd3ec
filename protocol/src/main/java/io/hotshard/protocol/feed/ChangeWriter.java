package io.hotshard.protocol.feed;

import io.hotshard.api.ChangeType;
import io.hotshard.api.codec.ByteReader;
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
    private CommitHeader commit = CommitHeader.NONE;
    private boolean isCommitWritten;
    private long currentPartitionHash;

    public static byte[] encodeReset(ShardRange range) {
        ByteWriter reset = new ByteWriter();
        reset.writeByte(ChangeType.RESET.ordinal());
        reset.writeLong(range.firstHash());
        reset.writeLong(range.lastHash());
        return reset.toByteArray();
    }

    /** Must precede the first row. It takes no space unless a row follows. */
    public void startCommit(CommitHeader newCommit) {
        commit = newCommit;
        isCommitWritten = false;
    }

    /** Writes all of a row but its value, for which {@link #writeValue} must follow. */
    public void writeKey(ChangeType type, long partitionHash, int tableId, long firstKey, long secondKey) {
        if (!isCommitWritten || partitionHash != currentPartitionHash) {
            if (!isCommitWritten) {
                writer.writeByte(COMMIT);
                commit.encode(writer);
                isCommitWritten = true;
            }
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

    /** Writes the current row of change as a part of rowCommit. */
    public void copyRow(ChangeReader change, CommitHeader rowCommit) {
        if (!rowCommit.equals(commit)) {
            startCommit(rowCommit);
        }
        writeKey(
                change.getType(),
                change.getPartitionHash(),
                change.getTableId(),
                change.getFirstKey(),
                change.getSecondKey());
        ByteReader value = change.getValue();
        writeValue(value.getArray(), value.getPosition(), value.getRemainingBytes());
    }

    public void appendChanges(ChangeWriter other) {
        appendChanges(other.writer.getArray(), 0, other.writer.getLength());
    }

    /** Appends encoded changes that start with a commit. */
    public void appendChanges(byte[] changes, int offset, int length) {
        writer.writeBytes(changes, offset, length);
        isCommitWritten = false;
    }

    public int getLength() {
        return writer.getLength();
    }

    public byte[] toByteArray() {
        return writer.toByteArray();
    }
}
