package io.hotshard.api;

import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.KeyLayout;
import io.hotshard.api.codec.RowCodec;

/**
 * Declares a table whose rows are records with one {@link PartitionId} and up to two {@link Key} components. Keep it in
 * a static final field: the JIT compiler treats the fields of a constant record as constants, and specializes each
 * access for its table.
 */
public record Table<R extends Record>(Definition<R> definition) {
    /** Higher IDs belong to the database. */
    public static final int MAX_ID = 223;

    /** Not public, so that only {@link #define} and {@link #defineLendable} create tables. */
    record Definition<R extends Record>(
            int id,
            String name,
            PartitionKind partitionKind,
            Class<R> rowType,
            RowCodec<R> rowCodec,
            KeyLayout keyLayout,
            int keyCount,
            boolean hasObjectKeys,
            boolean lendable) {}

    /** Declares a table that functions access only in their home partition. Stored rows refer to id. */
    public static <R extends Record> Table<R> define(
            int id, String name, PartitionKind partitionKind, Class<R> rowType) {
        return createTable(id, name, partitionKind, rowType, false);
    }

    /** Declares a table whose rows any function can access, by borrowing them from their shard. */
    public static <R extends Record> Table<R> defineLendable(
            int id, String name, PartitionKind partitionKind, Class<R> rowType) {
        return createTable(id, name, partitionKind, rowType, true);
    }

    private static <R extends Record> Table<R> createTable(
            int id, String name, PartitionKind partitionKind, Class<R> rowType, boolean lendable) {
        if (id < 1 || id > MAX_ID) {
            throw new IllegalArgumentException("id=" + id + " of table " + name + " is outside 1.." + MAX_ID);
        }
        Names.requireIdentifier("table", name);
        RowCodec<R> rowCodec = Codecs.getRowCodec(rowType);
        KeyLayout layout = KeyLayout.getLayout(rowType);
        return new Table<>(new Definition<>(
                id,
                name,
                partitionKind,
                rowType,
                rowCodec,
                layout,
                layout.getKeyCount(),
                layout.hasObjectKeys(),
                lendable));
    }

    public int getId() {
        return definition.id;
    }

    public String getName() {
        return definition.name;
    }

    public PartitionKind getPartitionKind() {
        return definition.partitionKind;
    }

    public Class<R> getRowType() {
        return definition.rowType;
    }

    public RowCodec<R> getRowCodec() {
        return definition.rowCodec;
    }

    /** Returns the number of {@link Key} components. */
    public int getKeyCount() {
        return definition.keyCount;
    }

    public KeyLayout getKeyLayout() {
        return definition.keyLayout;
    }

    /** Returns whether the partition ID or a key is a String, UUID or byte[]. */
    public boolean hasObjectKeys() {
        return definition.hasObjectKeys;
    }

    public boolean isLendable() {
        return definition.lendable;
    }

    /** Each declaration is a distinct table. */
    @Override
    public boolean equals(Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return definition.id;
    }

    @Override
    public String toString() {
        return definition.name;
    }
}
