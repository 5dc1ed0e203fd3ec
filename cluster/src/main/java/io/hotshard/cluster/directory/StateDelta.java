package io.hotshard.cluster.directory;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codec;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.directory.legacy.Format1State;
import java.util.List;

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
    private static final int FORMAT_VERSION = 2;
    private static final int VERSION_WITHOUT_ARBITERS = 1;

    public boolean isEmpty() {
        return nodes.isEmpty() && shards.isEmpty() && settings.isEmpty();
    }

    public byte[] encodeBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        CODEC.encode(this, writer);
        return writer.toByteArray();
    }

    public static StateDelta decodeBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int format = reader.readByte();
        UnsupportedFormatException.checkVersion("the cluster state", format, VERSION_WITHOUT_ARBITERS, FORMAT_VERSION);
        return format == FORMAT_VERSION
                ? CODEC.decode(reader)
                : Codecs.getCodec(Format1State.class).decode(reader).toDelta();
    }
}
