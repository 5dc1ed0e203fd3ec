package io.hotshard.protocol.feed;

import io.hotshard.api.ChangeType;
import io.hotshard.api.codec.ByteReader;

/** Iterates over the output of a {@link ChangeWriter}. The getters describe the current change. */
public final class ChangeReader {
    private static final ChangeType[] TYPES = ChangeType.values();

    private final ByteReader reader;
    private final ByteReader value = new ByteReader();
    private ChangeType type = ChangeType.RESET;
    private long partitionHash;
    private long lastHash;
    private int tableId;
    private long firstKey;
    private long secondKey;
    private CommitHeader commit = CommitHeader.NONE;

    public ChangeReader(byte[] changes) {
        this(changes, 0, changes.length);
    }

    /** A commit must start at offset. */
    public ChangeReader(byte[] changes, int offset, int length) {
        reader = new ByteReader(changes, offset, length);
    }

    /** Returns false at the end. */
    public boolean readNextChange() {
        if (!reader.hasRemaining()) {
            return false;
        }
        if (trySkipMarker(ChangeWriter.COMMIT)) {
            commit = CommitHeader.decode(reader);
        }
        if (trySkipMarker(ChangeWriter.PARTITION)) {
            partitionHash = reader.readLong();
        }
        type = reader.readEnum(TYPES);
        if (type == ChangeType.RESET) {
            partitionHash = reader.readLong();
            lastHash = reader.readLong();
        } else {
            tableId = reader.readByte();
            firstKey = reader.readSignedVarLong();
            secondKey = reader.readSignedVarLong();
            int length = reader.readLength();
            value.wrap(reader.getArray(), reader.skipBytes(length), length);
        }
        return true;
    }

    public ChangeType getType() {
        return type;
    }

    /** Returns the row's partition, or the first hash of a RESET. */
    public long getPartitionHash() {
        return partitionHash;
    }

    /** Returns the last hash of a RESET. */
    public long getLastHash() {
        return lastHash;
    }

    public int getTableId() {
        return tableId;
    }

    public long getFirstKey() {
        return firstKey;
    }

    public long getSecondKey() {
        return secondKey;
    }

    public ByteReader getValue() {
        return value;
    }

    public CommitHeader getCommit() {
        return commit;
    }

    public long getTimeMs() {
        return commit.timeMs();
    }

    public long getCommitId() {
        return commit.commitId();
    }

    /** Returns the newest version of the application that can have written the row. */
    public long getCatalogVersion() {
        return commit.catalogVersion();
    }

    private boolean trySkipMarker(int marker) {
        boolean isPresent = reader.hasRemaining() && reader.getArray()[reader.getPosition()] == marker;
        reader.skipBytes(isPresent ? 1 : 0);
        return isPresent;
    }
}
