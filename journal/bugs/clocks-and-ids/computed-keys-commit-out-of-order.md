# Calls with a key computed from their ID committed out of ID order

**Found by** a model's independent test of the engine, and its review of the limits in the manual.

## How it showed
With the remote key `Long.reverse(id)`, about 250 of 800 calls committed after a higher ID, so a scan after the last ID missed rows. With the keys `2 * id` and
`2 * id + 1`, put in the order of a `HashSet`, about 15% did. A string key such as `"order-" + id` is a hash too.

## Cause
If no [interval](../../design/interval-loans.md) had the next key, the call kept its first ID while later calls committed. The probe also compared keys by their order of access, so
linear keys could look like a hash.

## Fix
The probe matches keys by partition and table. Any other such call **reserves an ID above the counter**, and borrows that ID's rows (`IdReservations`). It may use the ID only
while the counter is lower, and the counter then skips to it. Otherwise it reserves again. That one comparison gives the order, whatever the key is. Other calls never wait for it.

The rest serves progress:

- Calls with reserved IDs commit in the order of those, since a higher one would expire all lower ones. A call holds up the later ones for 50 ms, and four times as long after each expiry, up to 3.2 s.
- Reserved IDs are at least 128 apart, for the calls that commit in between. A call's gap grows eightfold if those have filled it.
- The gaps add up to at most 2,000 IDs per millisecond, so the counter stays below the clock's, which bounds lost IDs.

| Rejected by reasoning | Problem |
|---|---|
| Borrow an unbounded interval | An owner scans only 1,024 rows, other shards' inserts wait, and it does not help if the ID selects the partition. |
| Keep the ID, and lock the partition | Every other call of the partition waits for the loan. |

## What failed
- **Cycles of waits.** A call kept its timestamp when it reserved again. It then waited for a younger call's turn, and did not yield the rows that one needed. Seed 2 of
  `SystemFunctionsTest.losesNoIncrementAndCountsEachDeletedRowUnderFaults` finished about one call a second. Each reservation now takes a new timestamp.
- **Gaps that grew with every expiry.** After timeouts they used up the rate, the queue outlasted the clients, and abandoned calls committed before their turn (seed 77). Such a call is now refused.
- **One confirmation instead of forty.** A wrong guess no longer breaks the order, but random keys often passed it, and two cases of `IdDependentKeyTest` exceeded their 500 ms. There are ten.

## Cost
No format changes. A shard commits at most about 15,000 such calls a second, and each executes about 14 times instead of over 40. IDs have wider gaps. These are simulated latencies, in ms:

| Load | p50/p99 |
|---|---|
| `LedgerContentionTest` with `HASHED_ID` | 9/24, before 7/21. The other layouts are unchanged. |
| 10 hashed and 300 local calls per millisecond, before the three changes above | 21/65, and 2.1/3.7 for the local calls |

## Tests
`IdDependentKeyTest`, whose two tests that asserted the inversions now assert their absence, and `LedgerContentionTest`.

## No fix exists for the overflow of multiples
The key `n * id` sorts only while `id < 2^63 / n`, and the engine does not see the multiplication. So IDs would have to stay small after a restore.

1. They must exceed all that the source issued after the backup, whatever its clocks were. The restore sees only the backup.
2. From one backup, a released cluster can reach any counter below about 2^53, in any of the next 15 [epochs](../../design/id-epochs.md).
3. So the first restored ID is about 2^57 or more, and a factor of 64 overflows.

Another layout only changes the numbers. Each restore must skip everything that the source can have reached, so for any n > 1, enough restores pass `2^63 / n`. A larger factor
therefore requires giving up (1), which would let a refund take another order. The manual gives the bound, `Math.multiplyExact`, and the alternative of two keys.
