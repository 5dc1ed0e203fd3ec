package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.key.KeyView;
import org.jspecify.annotations.Nullable;

/** A transaction's access to a row of another shard that is here, by itself or in an interval. key must be that row's. */
public sealed interface BorrowedValue permits BorrowedRow, GrantedRows.Row {
    int getOwnerShardId();

    /** Returns false if the owner may be out of memory once it has applied the earlier returns. */
    boolean canGrow();

    /** Returns RowStore.ABSENT if the row does not exist. */
    int getValueLength(KeyView key);

    /** Points reader at the value and returns it, or returns null if the row does not exist. */
    @Nullable
    ByteReader readValue(KeyView key, ByteReader reader);

    /** Copies the new value, or deletes the row if length is negative. It is a successful call's last access. */
    void writeValue(KeyView key, byte[] value, int offset, int length);
}
