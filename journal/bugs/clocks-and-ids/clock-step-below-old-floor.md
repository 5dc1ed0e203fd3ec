# A clock step expired recent results below a wrong floor of a1e7bf5d

**Found** by independent testing of the upgrade, by a model. It was never released.

**How it showed.** Wrong clocks had left the expiry floor of a1e7bf5d in the future. After the upgrade, a majority of a shard's
clocks stepped ahead. New IDs and recent retries got `REQUEST_EXPIRED`, and the retries still did after the correction.

**Cause.** [Below the old floor](upgrade-with-slow-clocks.md), the floor followed the clocks without a speed limit. The floor both
refuses IDs and deletes results, and only the refusal was needed.

**Fix.** The shard's floor keeps its speed limit. The old floor applies through an entry of `InheritedBounds` for all hashes, as it
already did for a moved range, and an entry deletes nothing. Below it, `Requests` looks for a stored result first, and refuses only an ID
that has none. No format has changed.

**A second bug,** found by this fix's test. An entry followed the quorum's present reading. If the range had moved, and a majority
stepped back again after the correction, an ID of a1e7bf5d could execute again. An entry now logs the floor that it has reached, in whole seconds.

**Cost.** None unless the old floor is above the shard's. Then each write checks the entry, its row is logged once per second while
the shard's floor lags, and a new shard's floor does not catch up at a move. A retry that must look for its result in
another partition, after a deploy has changed its home, is still refused during a step that expires its ID.

## What cannot be fixed

New IDs are refused while a majority is over `resultRetentionMs` (24 h) ahead. Compare two histories with the same stored state, which
has a floor at day 29 and no result:

| | A | B |
|---|---|---|
| Clocks under a1e7bf5d | Correct, until day 30 | The same readings, but 30 days ahead at the end |
| ID `x`, with the timestamp 02:00 of day 0 | Has executed and expired | Does not exist yet |
| Clocks of nodes and clients at the upgrade: 00:00 of day 0 | 30 days behind | Correct |
| At 01:00, two of three clocks step ahead by 30 days | A correction | A fault |
| An hour later, `x` arrives | A retry | A new request |
| Promise | It never executes again | It executes, since calls are served for 24 h |

All clock readings and requests are equal, and a1e7bf5d keeps nothing of a deleted result. So any release gives both the same answer.
The refusal in B ends with the fault, and a second execution in A is permanent, so `x` is refused.

| Option | Verdict |
|---|---|
| Serve the IDs that were admissible before the step | Gains 60 s, and lets IDs of a1e7bf5d execute again after a correction. Not built. |
| Ignore an old floor that has never advanced from the cluster's creation | A restore into such a cluster can have brought executed IDs below it. Not built. |

## A lead that does not occur

A backup or a move cannot lose the old floor by preceding the shard's first expiry row. Both wait for the term's first quorum time
(`Leader.openAccess`, `getNextMoveStepNs`), which records the floor and makes the open batch a logged one. A backup's barrier is answered
after that batch has committed (`logsLegacyFloorWithFirstQuorumTime`).

**Tests.** `LegacyFloorScenarioTest`, and `keepsResultIfClocksStepAheadBelowWrongFloor` and `keepsIdExpiredIfClocksStepBackAfterCorrection` of
`LegacyExpiryTest`, fail without the fix. `keepsIdExpiredTwoMinutesAfterCorrection` is history A. `admitsNewIdIfClocksStepAheadBelowWrongFloor`
is history B, and is expected to fail.
