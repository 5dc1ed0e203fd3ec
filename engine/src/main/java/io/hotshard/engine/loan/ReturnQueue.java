package io.hotshard.engine.loan;

import static io.hotshard.engine.loan.OutboxIndex.COPY;
import static io.hotshard.engine.loan.OutboxIndex.NO_SLOT;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.link.LazyMessage;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.Return;
import java.util.ArrayList;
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

    /** A return whose content stays in the outbox. */
    private final class LazyReturn implements LazyMessage {
        private final long entryNumber;
        private final long previousEntryNumber;

        /** Valid until the entry is acknowledged. */
        private final int slot;

        private final int contentBytes;

        LazyReturn(long entryNumber, long previousEntryNumber, int slot) {
            this.entryNumber = entryNumber;
            this.previousEntryNumber = previousEntryNumber;
            this.slot = slot;
            this.contentBytes = outbox.index.getContentBytes(slot);
        }

        @Override
        public int getContentBytes() {
            return contentBytes;
        }

        @Override
        public void encode(ByteWriter writer) {
            if (entryNumber > acknowledgedEntryNumber) {
                createReturn(entryNumber, previousEntryNumber, readEntry(slot).content())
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

    // The unacknowledged entries in the OutboxIndex. lastSlot is stale while there is none.
    private int firstSlot = NO_SLOT;
    private int lastSlot;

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

    /** An acknowledgement usually covers a copy and a return. */
    long prefetchEntries() {
        return firstSlot == NO_SLOT ? 0 : outbox.index.prefetchTwoEntries(firstSlot);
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

    long getRemainingGrowthBytes() {
        return remainingGrowthBytes;
    }

    boolean canOwnerGrow() {
        return remainingGrowthBytes > 0;
    }

    /** Repeats an earlier leader's entry if it is a return. {@link #requestAcknowledgement} must follow the last. */
    void inheritEntry(Outbox.Row row, OutboxEntry entry) {
        if (entry.isCopy()) {
            addEntry(row, COPY);
        } else {
            long previousEntryNumber = lastReturnEntryNumber;
            addReturnEntry(row, entry.content().length);
            links.sendAfterCommit(link, new LazyReturn(lastEntryNumber, previousEntryNumber, lastSlot), 0);
        }
    }

    void requestAcknowledgement() {
        links.sendAfterCommit(link, createReturn(lastEntryNumber, lastReturnEntryNumber, Return.EMPTY.rows()), 0);
    }

    /** Logs the record of the loan of grant, whose acquire has keys. */
    void addCopy(LoanMessage.Grant grant, RowKeys keys) {
        addEntry(outbox.addCopy(ownerShardId, links.getLocalShardId(), grant, keys), COPY);
    }

    /** Logs returnedRows unless all are unchanged, and sends them once the open batch has committed. */
    void sendReturn(ByteWriter returnedRows, boolean hasChangedRow, int contendedRowCount) {
        long previousEntryNumber = lastReturnEntryNumber;
        if (hasChangedRow) {
            addReturnEntry(outbox.addReturn(ownerShardId, returnedRows), returnedRows.getLength());
            setRemainingGrowthBytes(remainingGrowthBytes - returnedRows.getLength());
            if (returnedRows.getLength() > links.getMaxCopiedContentBytes()) {
                outbox.logOpenRowIfFull();
                links.sendAfterCommit(
                        link, new LazyReturn(lastEntryNumber, previousEntryNumber, lastSlot), contendedRowCount);
                return;
            }
        }
        long entryNumber = awaitsAcknowledgement() ? lastEntryNumber : Return.NO_ENTRY_NUMBER;
        links.sendAfterCommit(
                link,
                writer -> Return.encodeFields(
                        entryNumber,
                        omitIfAcknowledged(previousEntryNumber),
                        returnedRows.getArray(),
                        returnedRows.getLength(),
                        writer),
                contendedRowCount);
    }

    void acknowledgeEntries(long entryNumber) {
        for (; acknowledgedEntryNumber < Math.min(entryNumber, lastEntryNumber); acknowledgedEntryNumber++) {
            addUnacknowledgedBytes(-Math.max(0, outbox.index.getContentBytes(firstSlot)));
            outbox.releaseEntry(outbox.index.getRow(firstSlot));
            firstSlot = outbox.index.removeEntry(firstSlot);
        }
        // Half the limit, so that many of the waiting calls can run.
        if (closedGate != null && !outbox.isFull(2 * unacknowledgedBytes)) {
            closedGate.openGate();
            closedGate = null;
        }
    }

    /** Can repeat returns that the owner has applied. It ignores those. */
    void sendUnacknowledgedRows() {
        long entryNumber = acknowledgedEntryNumber;
        long previousEntryNumber = Return.NO_ENTRY_NUMBER;
        for (int slot = firstSlot; slot != NO_SLOT; slot = outbox.index.getNextSlot(slot)) {
            entryNumber++;
            if (outbox.index.getContentBytes(slot) != COPY) {
                links.sendAfterCommit(link, new LazyReturn(entryNumber, previousEntryNumber, slot), 0);
                previousEntryNumber = entryNumber;
            }
        }
        if (awaitsAcknowledgement()) {
            requestAcknowledgement();
        }
    }

    /** Returns the loans above lastLoggedId of which the outbox has a copy, oldest first. */
    List<Loan> listCopiesAbove(long lastLoggedId) {
        outbox.logOpenRow();
        List<Loan> loans = new ArrayList<>();
        for (int slot = firstSlot; slot != NO_SLOT; slot = outbox.index.getNextSlot(slot)) {
            if (outbox.index.getContentBytes(slot) == COPY) {
                readEntry(slot).findCopyAbove(lastLoggedId).ifPresent(loans::add);
            }
        }
        return loans;
    }

    long getUnacknowledgedBytes() {
        return unacknowledgedBytes;
    }

    void checkInvariants() {
        assert acknowledgedEntryNumber <= lastEntryNumber
                        && awaitsAcknowledgement() == (firstSlot != NO_SLOT)
                        && (awaitsAcknowledgement() || unacknowledgedBytes == 0)
                : "ownerShardId=" + ownerShardId + " has acknowledged " + acknowledgedEntryNumber + " of "
                        + lastEntryNumber + " entries, with firstSlot=" + firstSlot + " and unacknowledgedBytes="
                        + unacknowledgedBytes;
    }

    private OutboxEntry readEntry(int slot) {
        return outbox.readEntry(outbox.index.getRow(slot), outbox.index.getIndexInRow(slot));
    }

    private Return createReturn(long entryNumber, long previousEntryNumber, byte[] rows) {
        return new Return(entryNumber, omitIfAcknowledged(previousEntryNumber), rows);
    }

    private long omitIfAcknowledged(long entryNumber) {
        return entryNumber > acknowledgedEntryNumber ? entryNumber : Return.NO_ENTRY_NUMBER;
    }

    private void addEntry(Outbox.Row row, int contentBytes) {
        lastSlot = outbox.index.addEntry(firstSlot == NO_SLOT ? NO_SLOT : lastSlot, row, contentBytes);
        firstSlot = firstSlot == NO_SLOT ? lastSlot : firstSlot;
        lastEntryNumber++;
    }

    private void addReturnEntry(Outbox.Row row, int contentBytes) {
        addEntry(row, contentBytes);
        lastReturnEntryNumber = lastEntryNumber;
        addUnacknowledgedBytes(contentBytes);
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
