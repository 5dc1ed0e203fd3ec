package io.hotshard.engine.move;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * Some rows of an image, as a stored result: {@code epoch:byte moveId:long batch}. Its request ID has no UUID version, so no
 * call can find it.
 *
 * @param batch puts the rows
 */
public record ImagePart(long moveId, byte[] batch) {
    private static final int TIMESTAMP_SHIFT = 16;

    static long createRequestIdHigh(long timestampMs) {
        return timestampMs << TIMESTAMP_SHIFT;
    }

    public static boolean isPart(long requestIdHigh) {
        return requestIdHigh == createRequestIdHigh(RequestId.getTimestampMs(requestIdHigh));
    }

    static byte[] encodePart(byte epoch, long moveId, byte[] batch) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(epoch);
        writer.writeLong(moveId);
        writer.writeSizedBytes(batch);
        return writer.toByteArray();
    }

    static long decodeMoveId(byte[] result, int offset, int length) {
        return new ByteReader(result, offset + 1, length - 1).readLong();
    }

    static ImagePart decodePart(byte[] result, int offset, int length) {
        ByteReader reader = new ByteReader(result, offset + 1, length - 1);
        return new ImagePart(reader.readLong(), reader.readSizedBytes());
    }
}
