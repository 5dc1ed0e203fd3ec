package io.hotshard.server.net;

import io.netty.buffer.ByteBuf;

/** Follows the record headers of one connection's TLS input (RFC 8446, 5.1). BoringSSL does not report their boundaries. */
public final class TlsRecordScanner {
    private static final int HEADER_BYTES = 5;
    /** The header ends in the length of the record's payload. */
    private static final int LENGTH_MASK = 0xFFFF;

    // These describe the incomplete record.
    private int recordBytes;
    private int payloadLength;

    /** Consumes nothing of input. Returns the number of its bytes that precede the record of its last byte. */
    public int scanRecords(ByteBuf input) {
        int lastRecordIndex = input.readerIndex();
        for (int index = input.readerIndex(); index < input.writerIndex(); ) {
            if (recordBytes == 0) {
                lastRecordIndex = index;
            }
            int byteCount = 1;
            if (recordBytes < HEADER_BYTES) {
                payloadLength = ((payloadLength << Byte.SIZE) | input.getUnsignedByte(index)) & LENGTH_MASK;
            } else {
                byteCount = Math.min(input.writerIndex() - index, HEADER_BYTES + payloadLength - recordBytes);
            }
            index += byteCount;
            recordBytes += byteCount;
            if (recordBytes == HEADER_BYTES + payloadLength) {
                recordBytes = 0;
            }
        }
        return lastRecordIndex - input.readerIndex();
    }

    /** Returns 0 if the input so far ends in a complete record. */
    public int getIncompleteRecordBytes() {
        return recordBytes;
    }
}
