# Four known issues that became limits

Four known issues had an argument that no fix exists. A model that had not written those arguments checked each against the code and its
tests. All four need bad disks or clocks on a majority of a shard. None is impossible without a premise, so each premise is named here.

## A transaction stays half applied after `recover`
[The argument](../bugs/recovery/lost-commits-overwritten.md#why-the-purchase-cannot-be-kept-whole) lists four remedies, which by itself does not show that there is no fifth.
Its last case does. One half exists on no running node, and an acknowledged transaction has read the other. The first cannot be
restored, and removing the second contradicts an acknowledged result. `SurvivingEffectsTest.keepsLostChangeThatLaterTransactionHasRead` is that case.

**It holds, if the shard must resume and later acknowledged transactions must stay.** Two remedies are missing from the list. Returning all shards
to a consistent cut is atomic, but loses those transactions; `restore` does that. Freezing the affected rows until an operator has reconciled them
is too late for the transactions that have read them, and the list of rows is incomplete.

## A moved range is lost
[The argument](../bugs/recovery/recover-loses-moved-range.md): a move must be able to free its source, so the destination ends up with the only copies.

**It holds for some bound, not for these bounds.** 1 GiB, a sixteenth of the disk, 128 moves and `resultRetentionMs` are choices. Larger ones make the case
rarer, but a removed source keeps nothing under any. The rows are in any backup from before the loss, but `recover` does not read backups.

## A loss goes unnoticed
[The argument](../bugs/recovery/restored-shard-serves.md) compares a restore with a power loss at the time of the copies.

| Case | Verdict |
|---|---|
| All witnesses are restored | **Holds for the nodes.** It omits clients, which remember what they saw, so it covers only a caller that has seen none of the lost commits. |
| The other witnesses are down | **Does not hold.** Waiting is a third outcome, and is [now built](destroyed-nodes.md). |
| A replica stopped within 80 ms | **Does not hold.** The replica cannot tell whether the entry was committed, but can say so. Now built. |
| A busy shard's last 250 ms | **A cost decision.** A reply that waits for a witness would close it, with one more round trip in each commit. The known issue also understated it: a witness stores its records every 2 s, so one that crashes too forgets that much more. |
| [Markers create all nodes again](../bugs/recovery/shard-founded-again.md) | **Holds while a marker alone creates a cluster.** A separate command for the first start would close it. |

## Wrong clocks
[The argument](../bugs/clocks-and-ids/wrong-shard-time.md#what-cannot-be-fixed) has two parts.

**A call that was scheduled under fast clocks runs late: holds.** Two clocks that step ahead give the readings of two that are corrected, which the shard
must follow, since one wrong clock is tolerated. The function can have told its caller the absolute time. The expected failure asserted an earlier
run, and so the opposite of the promise "not before its time".

**The time goes back on a lent row: a choice, not an impossibility.** Refusing or delaying the loan prevents it. But then the clocks of one
wallet shard would stop its fans' purchases on every shard, for as long as the error was large, even after its correction. The choice stands.

## Changed tests
Each expected failure is now a passing test of what happens and what is reported.

| Was | Is |
|---|---|
| `LostCommitReportTest.leavesNoTransactionHalfAppliedAfterRecovery` | `reportsOwnerThatKeepsItsHalfOfLostTransaction` |
| `RestoredNodesTest.recoversMovedRowsWhoseImageExceedsDiskShareOfSource` | `reportsLostRangeWhoseImageExceedsDiskShareOfSource` |
| Three `servesNo...` cases of `UndetectedLossTest` | `servesEmptyStateIfMarkersCreateAllNodesAgain`, `servesOldStateIfBusyShardLosesUnreportedCommit`, `servesOldStateIfAllWitnessesAreRestored` |
| `TimeAnomalyTest.runsCallThatWasScheduledWhileClocksWereAhead` | `correctsTimeButNotDueTimeOfCallThatWasScheduledWhileClocksWereAhead` |
| `TimeAnomalyTest.showsNoEarlierTimeOnLentRowDespiteLargeSkew` | `showsEachShardsOwnTimeOnLentRowBeyondOneSecondOfSkew` |
