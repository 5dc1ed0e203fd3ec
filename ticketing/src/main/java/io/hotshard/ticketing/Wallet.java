package io.hotshard.ticketing;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.PartitionId;

/**
 * A fan's money. refundableCents is the total of the unrefunded orders that the fan paid for. The sum of both amounts
 * always fits in a long, so that no refund can overflow the balance.
 */
public record Wallet(@PartitionId long fanId, long balanceCents, long refundableCents) {
    Wallet depositCents(long amountCents) {
        if (amountCents > getMaxCreditCents(refundableCents)) {
            throw new InvalidArgumentException(
                    "amountCents=" + amountCents + " would overflow the wallet of fanId=" + fanId);
        }
        return new Wallet(fanId, balanceCents + amountCents, refundableCents);
    }

    Wallet withdrawCents(long amountCents) {
        return new Wallet(fanId, balanceCents - amountCents, refundableCents);
    }

    /** An import can store a refundableCents that is negative, or leaves no room for amountCents. */
    Wallet payCents(long amountCents) {
        long newRefundableCents = Math.min(Math.max(0, refundableCents), Long.MAX_VALUE - amountCents) + amountCents;
        return new Wallet(fanId, balanceCents - amountCents, newRefundableCents);
    }

    /** If the wallet was deleted after the payment, refundableCents lacks the amount, and only what fits is credited. */
    Wallet refundCents(long amountCents) {
        long newRefundableCents = Math.max(refundableCents, amountCents) - amountCents;
        long creditCents = Math.min(amountCents, getMaxCreditCents(newRefundableCents));
        return new Wallet(fanId, balanceCents + creditCents, newRefundableCents);
    }

    /** An import can store negative amounts, or amounts whose sum does not fit. */
    private long getMaxCreditCents(long reservedCents) {
        return Math.max(0, Long.MAX_VALUE - Math.max(0, balanceCents) - Math.max(0, reservedCents));
    }
}
