package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.storage.rows.RowStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row of another shard. It is pending from its request until its grant, and then present until its return. */
final class BorrowedRow extends TrackedRow implements BorrowedValue {
    private static final int SMALL_VALUE_BYTES = 48;

    long loanId;
    boolean isChanged;

    /** Whether the open batch lacks a change. */
    boolean isUnlogged;

    /** Whether a call of another shard is known to wait for the row. */
    boolean isContended;

    /** The key of the row's own outbox row, if it was changed and stayed here. */
    long outboxKey = Outbox.NO_KEY;

    private final Borrower borrower;
    private final byte[] smallValue = new byte[SMALL_VALUE_BYTES];
    private @Nullable RowGroup group;

    /** A copy, since a reference to the grant would keep the values of its other rows. */
    private byte[] valueArray = smallValue;

    private int valueLength;

    BorrowedRow(Borrower borrower) {
        this.borrower = borrower;
    }

    @Override
    public int getOwnerShardId() {
        return getGroup().owner.getShardId();
    }

    @Override
    public boolean canGrow() {
        return getGroup().owner.returns.canOwnerGrow();
    }

    @Override
    public int getValueLength() {
        return valueLength;
    }

    @Override
    public @Nullable ByteReader readValue(ByteReader reader) {
        return valueLength == RowStore.ABSENT ? null : reader.wrap(valueArray, 0, valueLength);
    }

    @Override
    public void writeValue(byte[] value, int offset, int length) {
        copyValue(value, offset, length);
        isChanged = true;
        borrower.addUnloggedRow(this);
    }

    int getChargedBytes() {
        return valueArray == smallValue ? 0 : valueArray.length;
    }

    private void copyValue(byte[] value, int offset, int length) {
        if (length > valueArray.length) {
            setValueArray(new byte[length]);
        }
        if (length > 0) {
            System.arraycopy(value, offset, valueArray, 0, length);
        }
        valueLength = length < 0 ? RowStore.ABSENT : length;
    }

    private void setValueArray(byte[] newArray) {
        if (newArray != valueArray) {
            int previousBytes = getChargedBytes();
            valueArray = newArray;
            borrower.memory.addBytes(getChargedBytes() - previousBytes);
        }
    }

    RowGroup getGroup() {
        return Objects.requireNonNull(group);
    }

    /** Makes the row pending in newGroup, or with null, unused. */
    void setGroup(@Nullable RowGroup newGroup) {
        group = newGroup;
        setValueArray(smallValue);
        isChanged = false;
        isContended = false;

        setContenderTimestamp(CallTimestamps.NONE);
        setPresent(false);
    }

    void acceptGrant(Grant grant) {
        loanId = grant.loanId();

        copyValue(grant.values(), grant.getValueOffset(rowIndex), grant.getValueLength(rowIndex));
        setPresent(true);
    }

    /** From now on, only calls older than timestamp can hold the row while they wait for another. */
    void limitRetention(long timestamp) {
        setContenderTimestamp(Math.min(getContenderTimestamp(), timestamp));
    }

    void writeReturn(ReturnedRows.Writer writer) {
        if (isChanged) {
            writer.writeChangedRow(loanId, rowIndex, valueArray, 0, valueLength);
        } else {
            writer.writeUnchangedRows(loanId, 1L << rowIndex);
        }
    }

    @Override
    int getAwaitedShardId() {
        return getOwnerShardId();
    }

    @Override
    void releaseUnlessRetained() {
        borrower.releaseUnlessRetained(this);
    }
}
