package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.link.LazyMessage;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.Return;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of the {@link Outbox} that one owner has yet to acknowledge, numbered from 1 in each term.
 *
 * <p>The owner applies returns in order ({@link IncomingReturns}), so an acknowledgement covers all earlier entries. That
 * includes copies: the owner has committed a batch since their grants, with no fence pending. A copy is always followed
 * by its rows' return.
 */
final class ReturnQueue {

    /** The content stays in the outbox. An entry that is not a copy is also the message that returns its rows. */
    private final class Entry implements LazyMessage {
        final long entryNumber = ++lastEntryNumber;
        final long previousEntryNumber = lastReturnEntryNumber;
        final Outbox.Row row;
        final int indexInRow;
        final boolean isCopy;
        final int contentBytes;

        Entry(Outbox.Row row, boolean isCopy, int contentBytes) {
            this.row = row;
            this.indexInRow = row.addEntry();
            this.isCopy = isCopy;
            this.contentBytes = contentBytes;
        }

        @Override
        public int getContentBytes() {
            return contentBytes;
        }

        @Override
        public void encode(ByteWriter writer) {
            if (entryNumber > acknowledgedEntryNumber) {
                createReturn(
                                entryNumber,
                                previousEntryNumber,
                                outbox.readEntry(row, indexInRow).content())
                        .encode(writer);
            } else {
                Return.EMPTY.encode(writer);
            }
        }
    }

    private final ShardLinks links;
    private final ShardLink link;
    private final int ownerShardId;
    private final Outbox outbox;
    private final ArrayDeque<Entry> unacknowledgedEntries = new ArrayDeque<>();
    private long unacknowledgedBytes;
    private @Nullable OutboxGate closedGate;

    /** The growth that the last grant allowed, less all returns that it did not account for. */
    private long remainingGrowthBytes;

    private long acknowledgedEntryNumber = Return.NO_ENTRY_NUMBER;
    private long lastEntryNumber = Return.NO_ENTRY_NUMBER;

    /** The last entry that is not a copy. */
    private long lastReturnEntryNumber = Return.NO_ENTRY_NUMBER;

    ReturnQueue(ShardLinks links, ShardLink link, Outbox outbox) {
        this.links = links;
        this.link = link;
        this.ownerShardId = link.getShardId();
        this.outbox = outbox;
    }

    boolean awaitsAcknowledgement() {
        return acknowledgedEntryNumber < lastEntryNumber;
    }

    long prefetchState() {
        return unacknowledgedEntries.peekFirst() == null ? 0 : lastEntryNumber;
    }

    /** Returns what a call must wait for before it uses this owner's rows, or null if the outbox has capacity. */
    @Nullable
    OutboxGate findClosedGate() {
        if (closedGate == null && outbox.isFull(unacknowledgedBytes)) {
            closedGate = new OutboxGate(ownerShardId);
        }
        return closedGate;
    }

    /** Takes the allowance of a grant. The owner had applied at least the acknowledged returns when it made that. */
    void setGrowthBytes(long growthBytes) {
        setRemainingGrowthBytes(growthBytes - unacknowledgedBytes);
    }

    boolean canOwnerGrow() {
        return remainingGrowthBytes > 0;
    }

    /** Repeats an earlier leader's entry if it is a return. {@link #requestAcknowledgement} must follow the last. */
    void inheritEntry(Outbox.Row row, OutboxEntry entry) {
        repeatEntry(addEntry(row, entry.isCopy(), entry.content().length));
    }

    void requestAcknowledgement() {
        links.sendAfterCommit(link, createReturn(lastEntryNumber, lastReturnEntryNumber, Return.EMPTY.rows()), 0);
    }

    void addCopy(Loan loan) {
        addEntry(outbox.addCopy(ownerShardId, loan), true, 0);
    }

    /** Logs returnedRows unless all are unchanged, and sends them once the open batch has committed. */
    void sendReturn(ByteWriter returnedRows, boolean hasChangedRow, int contendedRowCount) {
        long previousEntryNumber = lastReturnEntryNumber;
        if (hasChangedRow) {
            Entry entry = addEntry(outbox.addReturn(ownerShardId, returnedRows), false, returnedRows.getLength());
            setRemainingGrowthBytes(remainingGrowthBytes - entry.contentBytes);
            if (entry.contentBytes > links.getMaxCopiedContentBytes()) {
                links.sendAfterCommit(link, entry, contendedRowCount);
                return;
            }
        }
        long entryNumber = awaitsAcknowledgement() ? lastEntryNumber : Return.NO_ENTRY_NUMBER;
        links.sendAfterCommit(
                link, createReturn(entryNumber, previousEntryNumber, returnedRows.toByteArray()), contendedRowCount);
    }

    void acknowledgeEntries(long entryNumber) {
        for (; acknowledgedEntryNumber < Math.min(entryNumber, lastEntryNumber); acknowledgedEntryNumber++) {
            Entry entry = unacknowledgedEntries.removeFirst();
            addUnacknowledgedBytes(-entry.contentBytes);
            outbox.releaseEntry(entry.row);
        }
        // Half the limit, so that many of the waiting calls can run.
        if (closedGate != null && !outbox.isFull(2 * unacknowledgedBytes)) {
            closedGate.openGate();
            closedGate = null;
        }
    }

    /** Can repeat returns that the owner has applied. It ignores those. */
    void sendUnacknowledgedRows() {
        if (awaitsAcknowledgement()) {
            unacknowledgedEntries.forEach(this::repeatEntry);
            requestAcknowledgement();
        }
    }

    /** Returns the loans above lastLoggedId of which the outbox has a copy, oldest first. */
    List<Loan> listCopiesAbove(long lastLoggedId) {
        outbox.logOpenRow();
        return unacknowledgedEntries.stream()
                .filter(entry -> entry.isCopy)
                .flatMap(entry -> outbox.readEntry(entry.row, entry.indexInRow).findCopyAbove(lastLoggedId).stream())
                .toList();
    }

    private void repeatEntry(Entry entry) {
        if (!entry.isCopy) {
            links.sendAfterCommit(link, entry, 0);
        }
    }

    private Return createReturn(long entryNumber, long previousEntryNumber, byte[] rows) {
        return new Return(
                entryNumber,
                previousEntryNumber > acknowledgedEntryNumber ? previousEntryNumber : Return.NO_ENTRY_NUMBER,
                rows);
    }

    private Entry addEntry(Outbox.Row row, boolean isCopy, int contentBytes) {
        Entry entry = new Entry(row, isCopy, contentBytes);
        unacknowledgedEntries.add(entry);
        if (!isCopy) {
            lastReturnEntryNumber = entry.entryNumber;
        }
        addUnacknowledgedBytes(contentBytes);
        return entry;
    }

    private void setRemainingGrowthBytes(long byteCount) {
        remainingGrowthBytes = byteCount;
        outbox.hasSeenFullOwner |= !canOwnerGrow();
    }

    private void addUnacknowledgedBytes(int deltaBytes) {
        unacknowledgedBytes += deltaBytes;
        outbox.unacknowledgedBytes += deltaBytes;
    }
}
