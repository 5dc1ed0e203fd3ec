# A returning replica's commits were overwritten without a report

**Found by** independent testing of the operator's tools, by a model. The manual listed it as a limit.

## How it showed
One disk was lost, one replica lagged and the third was stopped. After `recover`, a wallet was charged for a seat that was
not sold. The stopped node returned with the purchase in its log, which was truncated while `status` was healthy. The same
happened to an original disk after a majority had restarted from snapshots.

## Cause
A restarted replica knew as committed only its checkpoint and its last verification. Later entries looked like an
uncommitted suffix.

## Fix
The log has a record for the commit index (`CommitRecorder`), and a replica starts with the last one. The existing comparison
of timelines then refuses the other history on both sides, and `status` names the nodes. The argument is in
[replication.md](../../design/replication.md#the-stored-commit-index). `recover` names every stopped node that may be newer. It also
prints, for each shard that depends on lost history, the range of the lost transaction IDs (`AcceptedLoss`), which the shard stores. A first
version kept it in the leader's memory, and printed nothing in a real run in which the preferred node took over.

An owner's leader keeps the last 128 changed rows that each borrower has returned (`RecentReturns`), and `recover` prints those that
arrived after the first lost ID. That takes five stores per returned row, and up to 5 KiB per borrower; its speed was not measured.
The list is lost with that leader, and omits rows whose return the recovered shard has lost as their owner. A complete list would
put each returned row's key in the log a second time.

| Option (reasoned, not built) | Why not |
|---|---|
| Report every truncation across a recovery | A leader that stops under load has an uncommitted suffix, so a recovery that loses nothing would raise an alarm |
| Store the index before the reply | A second fsync in each commit |
| The index in the vote file | Two fsyncs and a rename, and the file can be newer than the log |

## What remains
- A follower learns of a commit within one heartbeat interval, 40 ms, and records it within another. A replica that stops
  earlier still cannot tell that entry from an uncommitted one. `UndetectedLossTest.reportsReturningFollowerThatStoppedRightAfterLostCommit`
  is expected to fail. It also failed in an attempt that recorded every commit index at once, since the reply precedes the follower's
  notice of the commit. Its log then equals that of a run in which the leader stopped before committing. Only the first two options above
  would report it.
- The purchase stays half applied while the recovered history serves. The shard that has its other half keeps no undo record,
  and the operator has accepted the loss. To get it back, empty the two recovered replicas and run `recover` again, which gives up
  what they have committed since. `leavesNoTransactionHalfAppliedAfterRecovery` is expected to fail.

### Why the purchase cannot be kept whole
The undo was [built](#the-undo-that-was-built); the other three are arguments. A shard that serves after the recovery must have both halves or neither.

| Way | Counterexample |
|---|---|
| Redo it on the recovered shard | Its arguments and its seats were only in that shard's log. The owner has only the returned rows, which in general do not determine them: a function can charge a wallet the same for either of two seats. |
| Undo it on the owner | The owner has acknowledged later transactions on the row. If the lost one was a refund that the fan has since spent on a third shard, the old value makes money negative or undoes an acknowledged sale. |
| Append the returning replica's entries | The recovered shard has served meanwhile, and may have sold the same seat. |
| Refuse `recover` while a stopped node may be newer | A stopped node equals a destroyed one, which is the case that the command exists for. It warns instead. |

Logging each transaction's whole effects on every owner as well would allow a redo of that transaction, but not of the lost local
ones that it has read, such as its hold.

### The undo that was built
An owner's leader kept the old values of the last 128 rows that each borrower had returned. A recovered borrower sent it the first
lost ID. The owner restored the rows that had arrived since, and lent them again, so that the borrower's outbox would repeat any change that
it had kept. It undid all of them or none: none if an old value was missing, if a writing call or another borrower had used one of the rows, or if
it had borrowed a row from the lost history. The old values were only in memory.

With real processes, the original case then ended with no seat sold and the wallet refunded, and `leavesNoTransactionHalfAppliedAfterRecovery`
passed. It was not kept, because it broke three cases that are right without it, and could not repair a fourth:

| Case | Result with the undo | Test |
|---|---|---|
| The stopped node returns, and the operator recovers from its history, as `status` offers | **The seat is sold and the wallet is not charged.** The undo had deleted the only copy of the payment. Without it, both halves are back. Also run with real processes, once each. | `LostCommitReportTest.regainsTransactionByRecoveryFromReturningReplica` |
| The lost transaction changed rows of two owners, and one row was used since | One owner undoes and the other cannot, which splits a transaction that had survived whole | `SurvivingEffectsTest.keepsLostTransactionWholeOnTwoOwners` |
| A third shard has borrowed the recovered shard's half, and committed | The owner undoes a transaction on which that acknowledged one depends | `keepsLostChangeIfThirdShardHasReadTheOtherHalf` |
| An acknowledged transaction has read the owner's row | The guard refuses, so the lost one stays half applied | `keepsLostChangeThatLaterTransactionHasRead` |

A vote of all shards could refuse the undo in the second and third case, which then equal the fourth. A redo could repair the first
only until the fan spends the refund. The fourth has no repair: one half exists on no running node, and a later acknowledged result contains the other.

## Cost
Log segments have format version 2; version 1 is still read. A record has 43 bytes. There are at most 25 a second, and each can
take an fsync of its own, for which no commit waits unless it arrives during that fsync. Throughput and latency were not measured.

The records shifted the simulators' random numbers, which showed four tests to depend on their seed or on a segment boundary.
`RelayScenarioTest.relaysOnlyHottestShardWhenEveryShardHasCrowd` failed for 4 of 16 seeds without the records, and for 6 with them:
that was [a bug in the nodes' loads](../operations/equal-nodes-report-unequal-loads.md).

## Tests
`LostCommitReportTest` and `VerificationTest.refusesReplicaWithCommitsThatRecoveryLost` fail without the records.
`replacesUncommittedSuffixAfterForcedVerification` checks that there is no false alarm.
