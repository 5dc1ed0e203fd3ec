package io.hotshard.cluster.backup;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codec;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.storage.files.BlockChecksum;

/**
 * The encoding of a backup's manifest and messages.
 *
 * <pre>
 * checksum:4 version:4 value                 the checksum is the CRC32C of all later bytes
 * </pre>
 */
public final class Envelope {
    /** Also the version of {@link BatchFile}. */
    private static final int VERSION = 3;

    /** Has the same encoding, and makes release 0.4.0 refuse data with request results that it would misread. */
    private static final int CLUSTER_V3_VERSION = 4;

    private static final int FIRST_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private Envelope() {}

    public static <T> byte[] encodeValue(Codec<T> codec, T value) {
        return encodeValue(codec, value, ClusterVersions.V1);
    }

    /** clusterVersion is the lowest that can read the request results which value has or describes. */
    public static <T> byte[] encodeValue(Codec<T> codec, T value, int clusterVersion) {
        ByteWriter writer = new ByteWriter();
        int checksumOffset = writer.reserveBytes(Integer.BYTES);
        writer.writeInt(clusterVersion >= ClusterVersions.V3 ? CLUSTER_V3_VERSION : VERSION);
        codec.encode(value, writer);
        writer.setInt(checksumOffset, computeChecksum(writer.getArray(), writer.getLength()));
        return writer.toByteArray();
    }

    public static <T> T decodeValue(Codec<T> codec, byte[] bytes, String dataName) {
        readVersion(bytes, dataName);
        return codec.decode(new ByteReader(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES));
    }

    /** Throws unless the checksum matches and the version is supported. */
    static int readVersion(byte[] bytes, String dataName) {
        ByteReader reader = new ByteReader(bytes);
        if (bytes.length < HEADER_BYTES || reader.readInt() != computeChecksum(bytes, bytes.length)) {
            throw new MalformedDataException("checksum mismatch in " + dataName + " of sizeBytes=" + bytes.length);
        }
        int version = reader.readInt();
        UnsupportedFormatException.checkVersion(dataName, version, FIRST_VERSION, CLUSTER_V3_VERSION);
        return version;
    }

    private static int computeChecksum(byte[] bytes, int length) {
        return BlockChecksum.compute(0, bytes, Integer.BYTES, length - Integer.BYTES);
    }
}
