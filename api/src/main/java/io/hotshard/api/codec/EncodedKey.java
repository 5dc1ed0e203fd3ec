package io.hotshard.api.codec;

import java.util.Arrays;

/** A row's key as the store sees it: three integers, and the {@link OriginalKeys} of those that are digests. Reusable. */
public final class EncodedKey {
    final KeyComponent[] components = {new KeyComponent(), new KeyComponent(), new KeyComponent()};
    /** The original keys, without their length. */
    final ByteWriter originals = new ByteWriter(0);
    /** The number of bytes in originals that belong to the partition ID. */
    int partitionIdLength;

    long partitionId;
    long firstKey;
    long secondKey;

    public long getPartitionId() {
        return partitionId;
    }

    public long getFirstKey() {
        return firstKey;
    }

    public long getSecondKey() {
        return secondKey;
    }

    /** Writes the prefix of this row's value, which is empty if no component is a digest. */
    public void writeOriginals(ByteWriter value) {
        if (originals.getLength() > 0) {
            value.writeSizedBytes(originals.getArray(), 0, originals.getLength());
        }
    }

    /** Returns whether the row that is stored under these integers has another key. It does not advance value. */
    public boolean collidesWithRow(ByteReader value) {
        return differsFromPrefix(value, originals.getLength());
    }

    /** Returns whether a row with this partition's hash has another partition ID. It does not advance value. */
    public boolean collidesWithPartition(ByteReader value) {
        return differsFromPrefix(value, partitionIdLength);
    }

    /** Each original delimits itself, so equal leading bytes are equal components. */
    private boolean differsFromPrefix(ByteReader value, int length) {
        if (length == 0) {
            return false;
        }
        int startOffset = value.getPosition();
        int valueLength = value.getRemainingBytes();
        int storedLength = value.readLength();
        int offset = value.getPosition();
        value.wrap(value.getArray(), startOffset, valueLength);
        return storedLength < length
                || !Arrays.equals(value.getArray(), offset, offset + length, originals.getArray(), 0, length);
    }
}
