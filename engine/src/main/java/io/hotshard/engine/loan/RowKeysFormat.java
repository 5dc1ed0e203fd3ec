package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.key.KeySpans;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The encoding of the keys in an acquire and in a loan record:
 *
 * <pre>
 * { flags:1 tableId:1 [partitionHash:8] [firstKey:var] [secondKey:var] [spans:2] }*
 * </pre>
 *
 * An omitted partitionHash repeats the previous one, and an omitted key is 0. Any other key is stored as its difference
 * from the last such key, since the calls of a hot partition name similar rows. An interval whose {@link KeySpans} are omitted
 * has those of the previous interval. Before system schema 4, no key has the flag IS_INTERVAL.
 */
final class RowKeysFormat {
    private static final int HAS_PARTITION_HASH = 1;
    private static final int HAS_FIRST_KEY = 2;
    private static final int HAS_SECOND_KEY = 4;
    private static final int IS_INTERVAL = 8;
    private static final int HAS_SPANS = 16;
    private static final int MAX_KEY_BYTES = 32;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private RowKeysFormat() {}

    static void writeKeys(RowKeys keys, long rowMask, ByteWriter writer) {
        byte[] array = writer.ensureCapacity(Long.bitCount(rowMask) * MAX_KEY_BYTES);
        int offset = writer.getLength();
        long lastPartitionHash = 0;
        long lastFirstKey = 0;
        long lastSecondKey = 0;
        int lastSpans = KeySpans.NONE;
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            long partitionHash = keys.getPartitionHash(index);
            long firstKey = keys.getFirstKey(index);
            long secondKey = keys.getSecondKey(index);
            int spans = keys.getSpans(index);
            boolean hasSpans = spans != KeySpans.NONE && spans != lastSpans;
            int flags = (partitionHash != lastPartitionHash ? HAS_PARTITION_HASH : 0)
                    | (firstKey != 0 ? HAS_FIRST_KEY : 0)
                    | (secondKey != 0 ? HAS_SECOND_KEY : 0)
                    | (spans != KeySpans.NONE ? IS_INTERVAL : 0)
                    | (hasSpans ? HAS_SPANS : 0);
            LONG.set(array, offset, (long) (flags | keys.getTableId(index) << Byte.SIZE));
            offset += Character.BYTES;
            if (partitionHash != lastPartitionHash) {
                LONG.set(array, offset, partitionHash);
                offset += Long.BYTES;
                lastPartitionHash = partitionHash;
            }
            if (firstKey != 0) {
                offset = ByteWriter.putSignedVarLong(array, offset, firstKey - lastFirstKey);
                lastFirstKey = firstKey;
            }
            if (secondKey != 0) {
                offset = ByteWriter.putSignedVarLong(array, offset, secondKey - lastSecondKey);
                lastSecondKey = secondKey;
            }
            if (hasSpans) {
                array[offset++] = (byte) spans;
                array[offset++] = (byte) (spans >> Byte.SIZE);
                lastSpans = spans;
            }
        }
        writer.truncate(offset);
    }

    /** The keys whose index has no bit in rowMask are zero. */
    static RowKeys readKeys(ByteReader reader, long rowMask) {
        RowKeys keys = new RowKeys(Long.SIZE - Long.numberOfLeadingZeros(rowMask));
        long partitionHash = 0;
        long lastFirstKey = 0;
        long lastSecondKey = 0;
        int lastSpans = KeySpans.NONE;
        for (long mask = rowMask; mask != 0; mask >>>= 1) {
            if ((mask & 1) == 0) {
                keys.addKey(0, 0, 0, 0);
                continue;
            }
            int header = reader.readChar();
            boolean hasFirstKey = (header & HAS_FIRST_KEY) != 0;
            boolean hasSecondKey = (header & HAS_SECOND_KEY) != 0;
            partitionHash = (header & HAS_PARTITION_HASH) != 0 ? reader.readLong() : partitionHash;
            lastFirstKey += hasFirstKey ? reader.readSignedVarLong() : 0;
            lastSecondKey += hasSecondKey ? reader.readSignedVarLong() : 0;
            lastSpans = (header & HAS_SPANS) != 0 ? readSpans(reader) : lastSpans;
            keys.addInterval(
                    partitionHash,
                    header >>> Byte.SIZE,
                    hasFirstKey ? lastFirstKey : 0,
                    hasSecondKey ? lastSecondKey : 0,
                    (header & IS_INTERVAL) != 0 ? lastSpans : KeySpans.NONE);
        }
        return keys;
    }

    private static int readSpans(ByteReader reader) {
        int spans = reader.readChar();
        if (!KeySpans.isValid(spans)) {
            throw new MalformedDataException("an interval has invalid spans=0x" + Integer.toHexString(spans));
        }
        return spans;
    }
}
