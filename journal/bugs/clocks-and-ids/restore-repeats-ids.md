# A restore issued order IDs again

**Found** by independent testing of backups, by a model, on a1e7bf5d. A review of the code, by a model, added the two cases with
wrong clocks.

**How it showed.** After a restore into an empty cluster that was older than the source, half of the next 50 orders got IDs
that the source had issued after the backup. A refund with such an ID took another fan's order.

**Cause.** Each term skips to the *clock's ID*: 4,096 for each millisecond since an origin, which was the cluster's
`creationTimeMs`. A restore skipped only if it lowered the origin. The bound also failed if `init` had been ahead, which made it
negative, or if the counter had followed clocks that were ahead. Clocks 69 years ahead took IDs past 2^53.

**Fix** (`IdCounter`).

- A restore always skips to the clock's ID.
- The origin is 2025-01-01, or an earlier one of existing data. Logging the first quorum time was considered, but a shard
  that loses all its entries would lose that too.
- A counter that is ahead of the clock's ID, by up to a year, lowers the logged origin, so that the bound holds again.
- If a backup is ahead of the restored cluster's clocks, they give no bound. The restore then skips 3 to 6 days' worth of IDs.
- A clock's ID near 2^53 is ignored.
- If the counter is over a year ahead, `recover` skips the IDs of the time since the last surviving batch, up to 37 hours. Before, it continued
  in the middle of the lost IDs unless a witness knew them. The limit keeps a later restore above the IDs of one recovery.
  Independent testing, by a model, exceeded it with three, so the restore of such a counter also skips the time since the backup, up to a year
  (`LostIdTest.exceedsIdsOfRepeatedRecoveriesAfterRestore`).

**Cost.** A new cluster's IDs start near 2^48 and not at 0, so they take as many bytes as those of a cluster that is two years
old. The bound lasts until 2090.

**What remains.** After a counter has followed clocks that were over a year ahead, an ID that only a client has seen can repeat in two
cases. Both tests of `LostIdTest` are expected to fail.

| Case | Test |
|---|---|
| All nodes start from copies, without `recover` | `exceedsLostIdsAfterRestoreOfAllDisksIfClocksWereYearsAhead` |
| Two recoveries use the same copy, which is over 37 hours old | `exceedsLostIdsAfterSecondRecoveryFromOldCopyIfClocksWereYearsAhead` |

Skipping in every term and without the limit was not attempted: the shard would overtake the gap of a restore within six days.

Independent testing, by a model, also got lower IDs from a restore of such a cluster's backup. No fix was attempted for either case.

- With several shards, one recovery can add their skips, so three still exceed the restore's. The skip causes this case, and was kept because
  without it a single recovery repeats IDs. It has no test of its own.
- Once its lead is below a year, the old cluster shifts its origin, while a backup that is older than its lead gets no gap
  (`exceedsSourceIdsAfterRestoreOfBackupThatIsOlderThanItsLead`, expected to fail).

**Tests.** `WrongClockScenarioTest`: `repeatsNoIdAfterRestoreIntoOlderCluster`, `repeatsNoLostIdInClusterThatWasCreatedAhead`,
`repeatsNoLostIdAfterElectionWithClocksAhead` and `keepsIdsExactInJsonAfterElectionWithClocksFarAhead`.
`LostIdTest.exceedsLostIdsAfterRecoveryIfClocksWereAheadBeforeCopy` fails without the skip of `recover`.
