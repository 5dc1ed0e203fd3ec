package io.hotshard.engine.loan;

import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.RepeatRequest;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.loan.LoanMessage.ReturnAck;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Passes the {@link Lender} each borrower's returns without a gap, and acknowledges them. An acknowledgement deletes the
 * only copy of all earlier returns, and a return of unchanged rows ends their loans. So each return names its
 * predecessor, and is ignored unless that has been applied in full. The borrower then repeats them from its outbox.
 */
final class IncomingReturns {
    /** The acknowledgement of a return of this size releases enough of an outbox to deserve a frame. */
    private static final int LARGE_RETURN_BYTES = 16 * 1024;

    /** The returns of one term of one borrower. */
    private static final class Sequence {
        final long borrowerTerm;
        long appliedEntryNumber = Return.NO_ENTRY_NUMBER;
        boolean isRepeatRequested;

        /** Whether a deferred action will request a repetition. */
        boolean isDropping;

        Sequence(long borrowerTerm) {
            this.borrowerTerm = borrowerTerm;
        }
    }

    private final ShardLinks links;
    private final Lender lender;
    private final Fences fences;
    private final HeapAccount deferredAccount;
    private final Int2ObjectHashMap<Sequence> sequencesByShardId = new Int2ObjectHashMap<>();

    IncomingReturns(ShardLinks links, Lender lender, Fences fences, HeapAccount deferredAccount) {
        this.links = links;
        this.lender = lender;
        this.fences = fences;
        this.deferredAccount = deferredAccount;
    }

    /** Returns false if the open batch took only a part of loanReturn, which must then be passed again. */
    boolean tryApplyReturn(ShardLink link, Return loanReturn) {
        Sequence sequence = getSequence(link);
        if (loanReturn.previousEntryNumber() > sequence.appliedEntryNumber) {
            if (!sequence.isRepeatRequested) {
                requestRepetition(link);
            }
            return true;
        }
        if (!lender.prefetchReturnedLoans(link, loanReturn)) {
            return true;
        }
        if (!lender.handleReturn(loanReturn)) {
            return false;
        }
        if (loanReturn.entryNumber() > sequence.appliedEntryNumber) {
            sequence.appliedEntryNumber = loanReturn.entryNumber();
            sequence.isRepeatRequested = false;
        }
        if (loanReturn.rows().length >= LARGE_RETURN_BYTES) {
            links.sendAfterCommit(link, new ReturnAck(loanReturn.entryNumber()), 0);
        } else if (loanReturn.entryNumber() != Return.NO_ENTRY_NUMBER) {
            links.piggybackAfterCommit(link, new ReturnAck(loanReturn.entryNumber()));
        }
        return true;
    }

    void deferReturn(ShardLink link, Return loanReturn) {
        int heapBytes = loanReturn.rows().length + loanReturn.getDecodingOverheadBytes();
        deferMessage(link, heapBytes, () -> tryApplyReturn(link, loanReturn));
    }

    /**
     * Keeps the handler of a return or an acquire until no fence is pending. Without capacity it is dropped, and not left
     * in its stream, because the reply to a fence may be behind it. The borrower then repeats both kinds.
     */
    void deferMessage(ShardLink link, int heapBytes, BooleanSupplier handler) {
        Sequence sequence = getSequence(link);
        if (sequence.isDropping) {
            return;
        }
        if (deferredAccount.hasCapacity()) {
            deferredAccount.addBytes(heapBytes);
            fences.deferMessage(link, handler);
            fences.deferAction(() -> deferredAccount.addBytes(-heapBytes));
        } else {
            sequence.isDropping = true;
            fences.deferMessage(link, () -> {
                sequence.isDropping = false;
                requestRepetition(link);
                return true;
            });
        }
    }

    /**
     * The outbox has no returns of unchanged rows, so the loans are recalled too. The request precedes all later grants,
     * whose returns therefore follow the repeated ones.
     */
    private void requestRepetition(ShardLink link) {
        getSequence(link).isRepeatRequested = true;
        link.sendMessage(new RepeatRequest());
        lender.recallLoans(link);
    }

    private Sequence getSequence(ShardLink link) {
        Sequence sequence = sequencesByShardId.get(link.getShardId());
        if (sequence == null || sequence.borrowerTerm != link.getTerm()) {
            sequence = new Sequence(link.getTerm());
            sequencesByShardId.put(link.getShardId(), sequence);
        }
        return sequence;
    }
}
