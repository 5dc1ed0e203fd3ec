# A request ID executed twice after an upgrade with clocks that were behind

**Found** by independent testing of [the fix for wrong floors](wrong-shard-time.md), by a model. It was never released.

**How it showed.** A request executed and expired on a1e7bf5d. The new release first started with all clocks 118 s behind. After
their correction, a retry executed again.

**Cause.** Data of a1e7bf5d has no record of used timestamps, so the first leader assumes those up to 60 s from its present. That
missed those between the slow clocks and the old floor. The floor was lowered, and returned at only twice the real rate.
The return to a former floor had already fixed those steps, but not if the shard stored a result before the correction.

**Fix** (`RequestExpiry`). The shard logs the old floor, also that of a backup of format 1. Below it, IDs expire
without a speed limit.

**The same mistake elsewhere,** found by a review of this entry, by a model. A range that moved or was backed up before the correction
lost the old floor. `TimeBounds` now carries it, and the next owner applies it to that range only (`InheritedBounds`).

**Cost.** If the old floor was wrong and is still in the future, a majority of clocks that steps ahead expires IDs without a result at once, as
far as that floor. It [also deleted results](clock-step-below-old-floor.md). The unreleased move messages, inherited bounds and backup manifest have grown by 8, 8 and 24 bytes.

## What cannot be fixed

Clocks that stay behind reach the missed timestamps at the real rate. That needs all of these: every clock of the shard is over 60 s
below the old floor, which is `resultRetentionMs` (24 h) below the old time; none is below the cluster's first floor; and the shard
has no stored result. Compare two histories of a1e7bf5d, in which a shard is idle and then gets one request:

| | A | B |
|---|---|---|
| Clocks of the nodes and the client, until the nodes stop | Correct | The same readings, but 30 days ahead |
| The request executes and expires, and a checkpoint replaces its log entry | With ID `x` | With ID `y` of a later day |
| Clocks from the upgrade on | 30 days behind | The same readings, and correct |
| ID `x` arrives when the clocks read its timestamp | A retry | A new request |
| Promise | It never executes again | It executes, since every fault has ended |

a1e7bf5d keeps nothing of a deleted result, so the stored state, all clock readings and the request are equal. Any release gives both
the same answer, and breaks one promise. Nothing else separates them: the other shards and the files' times come from the same clocks,
and an HTTP client chooses its own IDs, so no mark in new IDs can be required.

The same holds if the clocks are corrected, and all fall behind again. Between the upgrade and `x`, let all clocks step 30 days ahead and
back in both histories. In A that is a correction and a second fault, and in B a fault and its correction. The readings are still equal, and so
is anything that the shard logs in between. In B every fault has ended again, so `x` must execute.

The choice is between this bug and the [old one](wrong-shard-time.md). Keeping the floor would refuse every write in B for the
length of the error, which can be decades, also after a restore, although all clocks are right. A needs clocks that are still over
a day wrong, and a retry of an ID that is over a day old. So the floor is lowered.

**Tests.** `LegacyExpiryTest.keepsIdExpiredAfterCorrection` and `keepsIdExpiredIfRangeIsTransferredBeforeCorrection`.
`keepsIdExpiredWhileClocksStayBehind` is history A, and is expected to fail. `ReleasedWrongTimeTest` requires the answer of B.
With the two steps, `keepsIdExpiredIfAllClocksFallBehindAgain` is A, and is expected to fail; `admitsNewIdAfterCorrectionOfClockStepBelowWrongFloor` is B.
