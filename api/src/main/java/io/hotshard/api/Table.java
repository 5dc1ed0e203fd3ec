package io.hotshard.api;

import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.RowCodec;
import java.util.Arrays;

/** Declares a table whose rows are records with one {@link PartitionId} and up to two {@link Key} components. */
public final class Table<R extends Record> {
    /** Higher IDs belong to the database. */
    public static final int MAX_ID = 223;

    private final int id;
    private final String name;
    private final PartitionKind partitionKind;
    private final Class<R> rowType;
    private final RowCodec<R> rowCodec;
    private final int keyCount;
    private final boolean lendable;

    private Table(int id, String name, PartitionKind partitionKind, Class<R> rowType, boolean lendable) {
        if (id < 1 || id > MAX_ID) {
            throw new IllegalArgumentException("id=" + id + " of table " + name + " is outside 1.." + MAX_ID);
        }
        this.id = id;
        this.name = Names.requireIdentifier("table", name);
        this.partitionKind = partitionKind;
        this.rowType = rowType;
        this.rowCodec = Codecs.getRowCodec(rowType);
        this.keyCount = (int) Arrays.stream(rowType.getRecordComponents())
                .filter(component -> component.isAnnotationPresent(Key.class))
                .count();
        this.lendable = lendable;
    }

    /** Declares a table that functions access only in their home partition. Stored rows refer to id. */
    public static <R extends Record> Table<R> define(
            int id, String name, PartitionKind partitionKind, Class<R> rowType) {
        return new Table<>(id, name, partitionKind, rowType, false);
    }

    /** Declares a table whose rows any function can access, by borrowing them from their shard. */
    public static <R extends Record> Table<R> defineLendable(
            int id, String name, PartitionKind partitionKind, Class<R> rowType) {
        return new Table<>(id, name, partitionKind, rowType, true);
    }

    public int getId() {
        return id;
    }

    public String getName() {
        return name;
    }

    public PartitionKind getPartitionKind() {
        return partitionKind;
    }

    public Class<R> getRowType() {
        return rowType;
    }

    public RowCodec<R> getRowCodec() {
        return rowCodec;
    }

    /** Returns the number of {@link Key} components. */
    public int getKeyCount() {
        return keyCount;
    }

    public boolean isLendable() {
        return lendable;
    }

    @Override
    public String toString() {
        return name;
    }
}
