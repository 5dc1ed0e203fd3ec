# A refund to a deleted wallet was rejected, or made its amounts negative

**Found by** a model's independent tests of the ticketing functions with `delete-partition`.

## How it showed
After the payer's partition was deleted, a cancelled event was never fully refunded. If the fan had deposited again, the refund made `refundableCents` negative, and could overflow the balance.

## Cause
`refundOrder` assumed that wallets are never deleted: an absent one had to be on another shard, and a present one had to include the order in `refundableCents`.

## Fix
An absent wallet counts as empty, so the refund creates one. Dropping the money instead would hide a debt, and the order still names the payer anyway. `refundableCents` stops at 0. If a recreated wallet
is too full, the refund credits what fits and returns that amount, so the seats are still freed.

## Cost
An execution that misses a remote wallet now runs to its end before it is discarded.

## Test
`DeletedWalletTest`
