package io.hotshard.ticketing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.InvalidArgumentException;
import org.junit.jupiter.api.Test;

/** Wallets with amounts that only an import can store. */
class WalletAmountsTest {
    @Test
    void creditsANegativeBalance() {
        assertEquals(new Wallet(7, 8_500, 0), new Wallet(7, -500, 9_000).refundCents(9_000));
        assertEquals(new Wallet(7, -400, 0), new Wallet(7, -500, 0).depositCents(100));
    }

    @Test
    void neverOverflowsOrLowersABalance() {
        Wallet full = new Wallet(7, Long.MAX_VALUE, Long.MAX_VALUE);
        assertEquals(Long.MAX_VALUE, full.refundCents(100).balanceCents());
        assertThrows(InvalidArgumentException.class, () -> new Wallet(7, Long.MAX_VALUE, -100).depositCents(50));
    }

    @Test
    void neverOverflowsTheRefundableAmount() {
        assertEquals(new Wallet(7, 0, Long.MAX_VALUE), new Wallet(7, 100, Long.MAX_VALUE - 1).payCents(100));
        assertEquals(new Wallet(7, 100, 0), new Wallet(7, 0, Long.MIN_VALUE).refundCents(100));
    }

    /** Release 0.4.0 stored a negative refundableCents for the refund to a deleted wallet. */
    @Test
    void takesANegativeRefundableAmountForZero() {
        assertEquals(150, new Wallet(7, 100, -900).depositCents(50).balanceCents());
        assertEquals(new Wallet(7, 40, 60), new Wallet(7, 100, -900).payCents(60));
    }
}
