# A refund set a negative balance to the largest long

**Found by** a model's independent test of the ticketing functions with `import`.

## How it showed
An imported wallet had a balance of -500. A refund of 9,000 cents returned `OK`, and left 2^63 - 1. Release 0.4.0 refunded correctly.

## Cause
The [fix for deleted wallets](refund-to-deleted-wallet.md) limits the credit to `Long.MAX_VALUE` less both amounts, which overflows if their sum is negative. Deposits had the same expression, and were refused.

## Fix
Both share one limit, which counts a negative amount as 0, and is never negative itself.

## Test
`WalletAmountsTest`
