# An epoch above the clock in transaction IDs

## Problem
A shard that loses commits must not issue their IDs again: a refund with an old order ID would take another fan's order. Only the clocks
bounded the lost IDs, so every wrong clock needed a further rule. `IdCounter` had limits of 37 hours, 3 days and 366 days, each fix had
caused another case, and seven tests of `LostIdTest` were expected to fail.

## Options

| Option | Result |
|---|---|
| An epoch on disk instead of the clock | Not built. It is restored with the disk, so two restores of one backup repeat IDs with correct clocks. |
| An epoch only in transaction IDs, as an offset from the log position | Prototyped; passed six of the seven tests. Witness records, dependencies, two move messages, the manifest and the ID ranges that `recover` prints would each need the offset. |
| **An epoch in the top bits of the one counter** | Built. All of those already hold the counter, so they carry the epoch. Records of earlier releases are epoch 0. |
| The same, without resetting the low bits | Not built. Two restores of a backup whose counter is ahead of the clocks would both continue from that counter. |
| An epoch that follows the clock too, as a term's recovery epoch does | Not built. Ten bits give steps of 23 days, and one wrong clock would use them all. |

## Design
An ID is `epoch << 53 | counter`. A new epoch sets the counter to the clock's value, and each term skips to it as before.

- A recovery adds 1. The first leader logs the intent (`minEpoch`) before it knows the time, since its successor cannot tell that it follows a recovery.
- A lost position of a witness or another shard, and the generation of a lost arrival, raise the epoch above their own. The other
  shards' current IDs are only reached, not exceeded by an epoch: otherwise recovering 1,000 shards together could use 1,000 epochs.
- A move takes the greater ID, which also covers new shards. In a higher epoch the counter is at least the clock's. Without that, two
  recoveries would both continue from an idle shard's last ID.
- A restore adds 16, not the 32 first proposed. Outbox keys are IDs plus 2^60, so the last epoch is 894. That allows a chain of 55 restores.
  Both commands refuse to pass it.
- A scheduled call's ID has the shard ID in its top bits. It is the counter plus a logged lead, which grows when an epoch lowers the counter. A
  lower ID could overwrite a pending call with the same time. The manifest has the highest one (backup format 3), and so do the witnesses.
- Code that orders two *different* histories in time compares counters, not IDs.

`continueAfterRecovery`, the restore's gap and the three limits are deleted.

**A wrong guess.** The seventh test, a restore of all disks after clocks were two years ahead, was thought to be unfixable. It failed only because the
shift of the origin was limited to 366 days, so that a clock in 1970 would not use up the IDs. The shift is now unlimited, and a time before the origin causes none.

## What remains, and why
Let `R(F, t)` be the first ID after a recovery or restore from files `F` with clock readings `t`, where `F` is all that survives on any node.

1. *Repeats.* Run it twice with the same `F` and `t`. A deterministic `R` gives the same ID. A random one is not higher the second time in at least half of the cases.
2. *Lower IDs with correct clocks.* `R(F, t)` must exceed every ID that the history of `F` can reach under any clock, so each recovery uses up
   a whole range of the counter, and 63 bits hold about 1,000 of them. For `R(F, t2)` to exceed all that a chain of two recoveries from `F` at `t1 < t2`
   has issued, the range would have to advance between any two such times. There are more than 1,000 times.

So IDs can fall when no record of a later epoch survives. They repeat only if the clocks were wrong as well. Case 2 is new: before, IDs rose
there with correct clocks, but fell after a single recovery with wrong ones. `LostIdTest.repeatsEpochOfRecoveryThatNoNodeRecords` and
`repeatsNoIdAfterLossOfTwoSuccessiveRecoveries` show both.

## IDs in JSON
IDs now exceed 2^53 after a recovery, and `JSON.parse` or `jq` would round one that is not an `@OpaqueId`. A node cannot tell which `long` is an ID.

| Option | Result |
|---|---|
| Every `long` as a string | Not built. It breaks every caller that reads a balance. |
| **A string only beyond 2^53 - 1**, as RFC 7493 recommends | Built, for HTTP results, `call` and `export`. A typed parser fails on it visibly, and can ask for numbers with a header. |
| Also refusing such a number in arguments | Not built. The node reads it exactly, 64-bit numbers are documented, and a retry from before the upgrade must work. Fractions and exponents were already refused. |

`LargeIntegers` filters the finished bytes, in 100 to 190 ns for a purchase's result. The TypeScript client has no schema at run time, so it could not tell such a string
from text; it asks for numbers and parses them as `bigint`. The console shows no ID, and its partitions are strings. Ticketing only adds 1 to an ID, for a cursor.
`bench churn --fault kill` passed its audit on a cluster at epoch 17.

## Changed tests
Seven marks were removed from `LostIdTest`. The planted defect "a recovered owner reuses their IDs" removed a margin that only the last epoch
still needs; five defects named "ID epochs" replace it.
