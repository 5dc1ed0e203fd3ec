# Waiting for witnesses, and nodes that never return

## The problem
b781a51f guessed in three places after a disaster.

- A restored shard served its old state if the witnesses that knew better stayed down: after 30 s, or after 2 s if only one was
  down (`WitnessCheckTest.servesNoOldStateWhileAllWitnessesOfLossAreDown`). The [argument](../bugs/recovery/restored-shard-serves.md) for
  the timeout shows only that the nodes must choose between old state and waiting. An operator can know what they cannot.
- After a power loss that destroyed one of three replicas, the only command was `recover --accept-data-loss`. It trusts empty
  replicas, and its recovery epoch excuses every loss that a witness or a peer knows.
- A replica that stopped within 80 ms of a lost commit had that entry truncated without a report.

## The witness check
`WitnessCheck` had two flags, of which "serving with an open check" is gone. It now logs one of four states with its timeline.

| State | Entered by | Ends with |
|---|---|---|
| `NEW_HISTORY` | The first leader of a new or recovered shard | All answers, or 2 s |
| `AWAITING_WITNESSES` | A leader whose timeline the log does not name | The answers of all witnesses that are not declared destroyed; or, after 2 s, that of a continuous one |
| `CHECKED` | Either of those | A missing position |
| `LOSS_DETECTED` | Any state | A recovery |

The 2 s before a continuous witness suffices are a delay, not a timeout: that witness can have been cut off, and another may
know more. `NEW_HISTORY` keeps its timeout. A first start must not need every node, and after a recovery the loss is already accepted.

A continuous node now counts only while it is a witness. A restored directory can name one that an added node has since displaced, and
that has had no report since. The old flag stayed set when the newer directory arrived.

The state has a new row. The old row needs no reader, since an upgrade restarts all nodes and so starts a timeline.

| Where the declaration is kept (reasoned; only the last was built) | Verdict |
|---|---|
| In the directory | The same power loss stops the directory. `remove-node` is that permanent declaration, once it runs. |
| In a file on each node | A declared node that returns is a witness again, and the file would hide what it then knows |
| In the leader's memory | A failover forgets a declaration of some of the missing nodes |
| **In the shard's log, for one timeline** | A copy that contains it starts another timeline, and waits again |

## Waived voters
The plan was to force the survivors as `recover` does, but without an epoch. Two things speak against that. The epoch is what
ends a forced vote. And a forced registration is confirmed at once, so a survivor that crashes before it has stored its new directory
ID is excluded, and would need `--accept-data-loss` after all.

Instead `Quorum` lets the quorum of all voters do without the declared ones. Registration, verification and the new timeline are
those of any power loss. **A waived voter behaves as a copy that grants every vote and acknowledges every entry**, so it is a *suspect* in the
[safety argument](replication.md#fault-model), which then applies unchanged: waived voters and copies together must be fewer than half. With three voters, a
loss needs a destroyed disk and a restored one. No epoch starts, so the witnesses and the peers still detect it.

| Rule | Without it |
|---|---|
| The other voters are a majority, and each is on its registered directory | They can lack a commit |
| All of them are needed, not a majority | Three of five, one of them a copy, elect a leader without the fourth's commit |
| Each vote carries its process's waiver, and all must be equal | A waiver that a cut-off replica still holds lets a later copy complete a quorum |
| A waiver is only in memory, and ends when the replica follows a leader. A leader's ends when a follower restarts, or all are verified. | The same, after the declared node has returned |
| A voter that answers from its registered directory is not waived | A wrong declaration overrules a longer log. Answers race, so this only narrows an operator's error. |

The waiver can thus end before the shard serves, so the command repeats it four times a second.

**A wrong guess.** A candidate at first remembered every answer of a voter. In seed 8 of `list-append-control`, the voter's disk was
emptied after it had answered, and no declaration took effect. Only answers since the last declaration count now.

`--accept-data-loss` also waives the stopped witnesses of shards that have a leader. It at first did not, and a released procedure, one command after a
power loss, left shards waiting (`CommandLineTest.oneRecoverResumesAllShardsAfterPowerLossWithOneMachineGone`).

`status` lists the stopped witnesses of a shard without a leader too. The first version named only the voters, and its command then stopped
at the witnesses. With arbiters, the new leader's log must also reach each surviving arbiter's position; their votes will ensure that.

## Kept suffixes
A replica copies entries above its commit index before it drops them, if its leader has a later recovery epoch, or has committed a
timeline that needed all voters, and that this voter's log lacks. The voter was then waived, or replaced by a copy. After an ordinary power loss
it has the timeline, so there is no report; the simulator checks that in each seed with a fixed placement and intact disks.

**A wrong guess.** At first every timeline counted. That check then failed in a `ticketing` seed: a leader also starts a timeline while it merely has not heard from
a verified majority, and then commits it with that majority. The ID's lowest bit now says that too few registered processes remain for
one. Released IDs are odd, so the format is unchanged. A header names only the latest timeline, so such a needless one can hide an earlier
one from a voter that missed both. It cannot hide a recovery epoch.

Truncation is only one of four ways to drop them. The others are a checkpoint's installation, the reset of a log without a checkpoint, and
the deletion of a replica that was replaced meanwhile. The copy is a write of the log's queue, so it is durable before a truncation. A transfer or a deletion
waits for it. Deleting a replica used to delete its `abandoned-*` files too, against the manual.

An [earlier entry](../bugs/recovery/lost-commits-overwritten.md) rejected this because a recovery that loses nothing raises an alarm. It still can, so the report is a
warning that stops nothing, and ends when the file is deleted. At the bound, new entries are omitted and old files stay, so no evidence is deleted unseen.

Not covered: `status` does not list the file of a deleted replica, which is only logged. A removed replica that cannot open is deleted
without a copy. No tool decodes the file.

## One plan for the command and the simulator
`list-append-errors` failed in seed 25015793 on b781a51f. A follower with a full disk had discarded its checkpoint, the other follower's disk was emptied,
and all had restarted. That is within the fault model, and documented to need `recover`. The simulated operator had its own version
of the command, which forced no rejoining replica, and so only one of three. With the real command's selection in its place, and no
other change, the seed passes on b781a51f. So neither the system nor the fault injector was wrong.
`CheckpointSpaceTest.recoversWithOneDiscardedCheckpointAndOneEmptiedDisk` scripts the case.

Both now take their steps from `cluster/recovery`. The random simulation declares lost disks destroyed instead of forcing replicas. Forced
elections remain in `DataLossSimulationTest`, `RangeRecoverySimulationTest` and `RandomizedFaultTest`, whose new variant declares damaged nodes at random times, and lets them return.

## Cost
A commit has one more comparison for each follower, and a vote one more byte; neither was measured. After a full power loss, a dead
node stops every shard that it witnesses until an operator acts: all shards in a cluster of up to 8 nodes. So does a node that was added and never started.

In one run with seven real processes on three cores, all were killed and five started. The command that `status` printed took 1.7 s, JVM start included. It resumed
the directory and six shards, and refused the seventh, which had two replicas on the missing nodes.

## A node that was added and never started
After `add-node`, a restart of all running nodes waits for the new one, although it has no record. b781a51f resumed after 2 s. **The wait
stays**, because the running nodes have the same files and messages in these two runs (`AddedWitnessTest`):

| After `add-node` | The right answer |
|---|---|
| The node never starts. The others restart. | Serve |
| The others are copied. The node starts, records a commit and stops. The others are restored, with their directory and its caches. | Wait: the node reports the loss when it returns |

| Option (reasoned, not built) | Verdict |
|---|---|
| A node becomes a witness once the directory has recorded its first report | The copies predate that record, so the second run serves old state. `NodeRecord` has no such state, so the stored format would change too. |
| The same record in each shard's log | It is restored with the shard |
| A timeout for a node that no running node has heard from | The same wrong answer |

Copies from before `add-node` do not list the node, and so never wait for it. The first option would only extend that limit to copies from before
the first start, and is the one to build if the wait proves too costly. `status` names the node. Starting it, `remove-node` or a declaration ends the wait.

## Evidence
900 new seeds each of `list-append`, `list-append-control` and `list-append-errors` passed, and 3,000 of the new replication variant. The 11 new planted defects were detected.

The independent script `known-1.2-second-history-overwritten` kills real nodes directly after a commit, and so sometimes within the 80 ms. It passed 9 of 10
runs. It counts only an unhealthy shard as a report, and a kept suffix is a warning. In a copy that printed `status`, the one failing run of four
showed that warning, with `abandoned-log-1-7-7`. An unhealthy shard would block rolling restarts after each harmless return of a declared node.

## Changed tests
| Test | Change |
|---|---|
| `WitnessCheckTest.boundsWaitAfterPowerLoss` | Required the timeouts. Now: one round trip with all nodes, and no service for 120 s otherwise, until a return or a declaration. |
| `stopsServingWhenWitnessWithLostPositionReturns`, `stopsServingWhenWitnessReturnsAfterWritesAndFailover`, `waitsNoSecondTimeAfterFailover` | A declaration replaces the 30 s wait, and no check stays open after it |
| `ReturningVotersScenarioTest.startSecondHistory` | The copies need a false declaration to serve |
| `UndetectedLossTest.reportsReturningFollowerThatStoppedRightAfterLostCommit` | Expects the kept file in the replica's status, not a refusal of the other history |
| The simulated operator | Declares lost disks once a second, where it forced replicas once. It still fails a seed whose majority never restarted. |
| `RecoverCommandTest` | Its four cases moved to `RecoveryPlanTest` |
