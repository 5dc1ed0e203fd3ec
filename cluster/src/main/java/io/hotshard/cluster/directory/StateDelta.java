package io.hotshard.cluster.directory;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codec;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.directory.legacy.Format1State;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * At least the records that changed after baseVersion, as they are at version. Records are never deleted, so a delta
 * brings any state from baseVersion on up to date, and no node keeps a history.
 */
public record StateDelta(
        long baseVersion,
        long version,
        List<NodeRecord> nodes,
        List<ShardRecord> shards,
        List<SettingRecord> settings) {
    private static final Codec<StateDelta> CODEC = Codecs.getCodec(StateDelta.class);
    private static final int COMPRESSED_FORMAT_VERSION = 3;
    private static final int FORMAT_VERSION = 2;
    private static final int VERSION_WITHOUT_ARBITERS = 1;

    public boolean isEmpty() {
        return nodes.isEmpty() && shards.isEmpty() && settings.isEmpty();
    }

    /** Returns the uncompressed format, which checksums and the commands of all releases use. */
    public byte[] encodeBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        CODEC.encode(this, writer);
        return writer.toByteArray();
    }

    /** Returns the format of clusterVersion. */
    public byte[] encodeBytes(int clusterVersion) {
        if (selectFormat(clusterVersion) == FORMAT_VERSION) {
            return encodeBytes();
        }
        ByteWriter content = new ByteWriter();
        CODEC.encode(this, content);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(COMPRESSED_FORMAT_VERSION);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                OutputStream stream = new DeflaterOutputStream(output, deflater)) {
            stream.write(content.getArray(), 0, content.getLength());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    public static StateDelta decodeBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int format = reader.readByte();
        UnsupportedFormatException.checkVersion(
                "the cluster state",
                format,
                VERSION_WITHOUT_ARBITERS,
                selectFormat(ClusterVersions.SUPPORTED.latest()));
        return switch (format) {
            case COMPRESSED_FORMAT_VERSION -> CODEC.decode(new ByteReader(inflateContent(bytes)));
            case FORMAT_VERSION -> CODEC.decode(reader);
            default -> Codecs.getCodec(Format1State.class).decode(reader).toDelta();
        };
    }

    private static int selectFormat(int clusterVersion) {
        return clusterVersion == ClusterVersions.V1 ? FORMAT_VERSION : COMPRESSED_FORMAT_VERSION;
    }

    /** Inflates what follows the format's byte. A longer content than a frame's is truncated, and so fails to decode. */
    private static byte[] inflateContent(byte[] bytes) {
        try (InputStream stream = new InflaterInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1))) {
            return stream.readNBytes(Frames.MAX_NODE_FRAME_BYTES);
        } catch (IOException e) {
            throw new MalformedDataException("the compressed cluster state is invalid: " + e.getMessage());
        }
    }
}
