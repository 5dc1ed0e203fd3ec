package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.rows.RowStore;

/**
 * The stored version of the encoding of a shard's system rows and request results. It is the newest version that has
 * written to the shard. Values of earlier versions stay as they are, so a new version may only add tables, keys,
 * trailing fields, and encodings that it can tell from the earlier ones.
 */
public final class SystemSchema {
    /** A shard of this version has no version row. */
    private static final int FIRST_VERSION = 1;

    private static final int VERSION = 4;

    private SystemSchema() {}

    /** Throws UnsupportedFormatException if a later version has written to rows. */
    public static void checkVersion(RowStore rows, ByteWriter scratch) {
        scratch.clear();
        if (rows.get(SystemTables.PARTITION_HASH, SystemTables.METADATA, MetadataRows.SCHEMA_VERSION_KEY, 0, scratch)
                != RowStore.ABSENT) {
            int version = new ByteReader(scratch.getArray()).readInt();
            UnsupportedFormatException.checkVersion("the system schema", version, FIRST_VERSION, VERSION);
        }
    }

    /** Belongs in the first batch that a leader logs. */
    static void writeVersion(EffectWriter effects) {
        ByteWriter value = new ByteWriter();
        value.writeInt(VERSION);
        effects.putSystemRow(SystemTables.METADATA, MetadataRows.SCHEMA_VERSION_KEY, 0, value);
    }
}
