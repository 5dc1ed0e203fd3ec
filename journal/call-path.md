# The call path

## Problem

A prototype ran the ticketing functions two to four times as fast as `b3c411d`. The goal was 2.7 times in the product.
**That was missed**; the totals are under "Result". This entry covers the executor's part.
[row-store.md](row-store.md) and [loans.md](loans.md) cover theirs.

## Measuring

Whole runs in turn compared nothing: one build took 3.2 to 4.3 us per `churn` call, and 0.46 to 0.69 us per `sellout`
call. So the builds ran at once and passed a token, 30 to 60 times per run. Followers that ran the same code then differed
by up to 5%. Every figure below is from **one** such run on a rented machine with four cores, with 0.5 to 1 million fans.
Compare only within a row.

## Changes

| Change | Leader's time per call |
|---|---|
| Prefetch hints learned from the arguments | `shop-sales` 2,012 to 1,668 ns |
| Copies of up to 32 bytes as four words | `remote` 5,326 to 5,084 ns; `shop-sales` 1,693 to 1,668; both near the noise |
| Prefetching a waiting call's bucket, its reservation and the leaves of written-back rows | `remote` 5,405 to 5,326 ns; within the noise |
| Reused call slots, groups of 64, an undo log without keys (together) | Not timed reliably. Allocation fell from 411 to 268 bytes in `sellout`. |
| Row cache in place; chained waiting calls; constant component codecs | Not timed by themselves |

**The row cache** now holds rows with strings, arrays and lists. A function could change an array after a `get` or a `put`,
so both copy it. A `put` replaces the entry's record, and the next execution restores it unless the call committed. That
makes a hot access one lookup instead of three. A row enters on its third read: with arrays allowed, every refunded order
would have entered, and a parked call reads a cold row twice. A full cache is emptied, since hot rows return at once.

The first version also copied rows that hold only lists, which added 160 bytes to each sale. The cache holds only immutable
lists, so it shares those rows again.

**Hints.** The first design was a declaration, `alsoReads(table, key)` (7c2a549). It did nothing for an application that
declares no hints. `AccessPredictor` instead compares a sample of each function's cold accesses with its integer
arguments, so the declaration was removed.

**The undo log** takes its keys from the batch, which it decodes only if the leader is deposed.

## Result

`scripts/benchmark-executor` with 2 million fans, one run each. It includes the new row store, loans and streams.

| Leader's ns per call | `churn` | `sales` | `remote` | `sellout` | `shop-churn` | `shop-sales` |
|---|---|---|---|---|---|---|
| b3c411d | 5,866 | 3,115 | 5,408 | 540 | 5,335 | 2,908 |
| ddc7be5 | 5,213 | 2,488 | 4,214 | 505 | 3,543 | 1,707 |
| Speedup | 1.13 | 1.25 | 1.28 | 1.07 | 1.51 | 1.70 |

## What failed

- **My guess that per-call objects and lookups were the cost.** Removing them left the profile as flat as before. No method
  has more than about 3% of its own in `churn`, and most of those are single cache misses.
- **C2's default inlining limits**: `churn` 5,375 to 4,692 ns and 4,208 to 3,839; `remote` 4,264 to 4,028. But compilation
  took 46 s instead of 25, which a restarted node pays during a sale ([warm-up.md](warm-up.md)). `InlineSmallCode` alone
  gained 5% for 32 s, and `FreqInlineSize` 4% for 38 s.
- **Compact object headers**: `remote` 4,264 to 4,101 ns, `churn` 5,375 to 5,417.
- **`TrustFinalNonStaticFields` with forced inlining of `get` and `put`**, together with default inlining limits and compact
  headers: `sales` 3,217 to 3,000 ns, `remote` 5,326 to 4,623. The option is experimental, and breaks libraries that set final
  fields by reflection.

The write set did not become the tail of the batch, because the prototype measured the extra copy at 2%.

## What remains

Shares of the leader's thread in `churn`, before the last prefetches:

| Part | % | Best next step |
|---|---|---|
| Loans and parking | 16 | Execute from the grant's bytes without a tracked row |
| A refund's order: two prefetches and two reads | 14 | Let the prefetch return the leaf, so that the read does not descend again; load only the row's lines |
| Streams and replies | 12 | |
| Seat blocks and the free-run tree | 15 | One object per block instead of five |
| Storing rows | 7 | Grants arrive by owner, so orders are inserted out of key order, and leaves split and regrow. An unsorted tail leaf avoids that. |
| Write-back of cached rows | 4 | |

Acquiring predicted rows before the first execution would save 7% of `remote`. But a call that would be rejected would then
wait for another shard. Rows of lendable tables are never cached, because the lender reads them from the store.
