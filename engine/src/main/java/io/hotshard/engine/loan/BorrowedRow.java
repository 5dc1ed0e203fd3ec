package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.storage.rows.RowStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row or an interval of another shard. It is pending from its request until its grant, and then present until its return. */
final class BorrowedRow extends TrackedRow implements BorrowedValue {
    /** Only a grant leads to PRESENT, and only from PENDING. A returned row is PENDING again if a call still needs it. */
    enum State {
        UNUSED,
        PENDING,
        PRESENT
    }

    private static final int SMALL_VALUE_BYTES = 48;

    long loanId;
    boolean isChanged;

    /** Whether the open batch lacks a change. */
    boolean isUnlogged;

    /** Whether a call of another shard is known to wait for the row. */
    boolean isContended;

    /** Whether this object is among the borrower's postponedRows. */
    boolean isReturnPostponed;
    /** The key of the row's own outbox row, if it was changed and stayed here. */
    long outboxKey = Outbox.NO_KEY;

    private final Borrower borrower;
    private final byte[] smallValue = new byte[SMALL_VALUE_BYTES];
    private @Nullable RowGroup group;

    // These two are for an interval, whose value has its ExcludedKeys.
    private final InsertedRows insertedRows = new InsertedRows();

    /** Starts at the key that a call has needed or written last. The next request asks for it. */
    final KeyInterval latestInterval = new KeyInterval();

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
    public int getValueLength(KeyView key) {
        if (isSingleKey()) {
            return valueLength;
        }
        byte[] value = insertedRows.findValue(key);
        return value == null ? RowStore.ABSENT : value.length;
    }

    @Override
    public @Nullable ByteReader readValue(KeyView key, ByteReader reader) {
        if (isSingleKey()) {
            return valueLength == RowStore.ABSENT ? null : reader.wrap(valueArray, 0, valueLength);
        }
        byte[] value = insertedRows.findValue(key);
        return value == null ? null : reader.wrap(value, 0, value.length);
    }

    @Override
    public void writeValue(KeyView key, byte[] value, int offset, int length) {
        int earlierBytes = insertedRows.getHeapBytes();
        if (isSingleKey()) {
            copyValue(value, offset, length);
        } else {
            insertedRows.writeValue(key, value, offset, length);
            addInsertedBytes(insertedRows.getHeapBytes() - earlierBytes);
            insertedRows.updateFullness(borrower.insertedBytes);
            latestInterval.setInterval(key, spans);
        }
        isChanged = true;
        borrower.addUnloggedRow(this, length, earlierBytes);
    }

    @Override
    boolean providesKey(KeyView key) {
        if (isSingleKey()) {
            return hasKey(key);
        }
        return isPresent() && containsKey(key) && !excludesKey(key) && !insertedRows.isFull();
    }

    private void addInsertedBytes(int deltaBytes) {
        borrower.memory.addBytes(deltaBytes);
        borrower.insertedBytes += deltaBytes;
    }

    /** Returns whether this is a present interval whose grant lacks key, although its bounds contain that. */
    boolean excludesKey(KeyView key) {
        return !isSingleKey()
                && isPresent()
                && containsKey(key)
                && ExcludedKeys.isExcluded(key, valueArray, 0, valueLength);
    }

    int getChargedBytes() {
        return (valueArray == smallValue ? 0 : valueArray.length) + insertedRows.getHeapBytes();
    }

    State getState() {
        return group == null ? State.UNUSED : isPresent() ? State.PRESENT : State.PENDING;
    }

    void checkInvariants() {
        checkClaimCounts();
        long rowBit = 1L << rowIndex;
        long stateRowMask = isPresent() ? getGroup().presentRowMask : getGroup().pendingRowMask;
        assert (stateRowMask & getGroup().trackedRowMask & rowBit) != 0
                : "the group of key=" + getKey() + " disagrees with state=" + getState();
        assert getState() == State.PRESENT || (!isChanged && !isUnlogged && outboxKey == Outbox.NO_KEY)
                : "key=" + getKey() + " has a change in state=" + getState();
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
        if (isChanged && !isSingleKey()) {
            addInsertedBytes(-insertedRows.getHeapBytes());
            insertedRows.clear();
        }
        isChanged = false;
        isContended = false;

        setContenderTimestamp(CallTimestamps.NONE);
        setPresent(false);
    }

    void acceptGrant(Grant grant) {
        assert getState() == State.PENDING : "key=" + getKey() + " is granted in state=" + getState();
        loanId = grant.loanId();

        copyValue(grant.values(), grant.getValueOffset(rowIndex), grant.getValueLength(rowIndex));
        setPresent(true);
    }

    /** From now on, only calls older than timestamp can hold the row while they wait for another. */
    void limitRetention(long timestamp) {
        setContenderTimestamp(Math.min(getContenderTimestamp(), timestamp));
    }

    void writeReturn(ReturnedRows.Writer writer) {
        if (isChanged && !isSingleKey()) {
            ByteWriter value = insertedRows.encodeRows(this);
            writer.writeChangedRow(loanId, rowIndex, value.getArray(), 0, value.getLength());
        } else if (isChanged) {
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
