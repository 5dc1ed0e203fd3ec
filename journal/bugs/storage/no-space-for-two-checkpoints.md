# A replica without space for two checkpoints stayed behind, or stayed full

**Found by** independent testing of [the fix for full disks](log-fills-disk.md) and of [repairs](../replication/repair-never-ends.md), by a model.

## How it showed
| Trigger | Result |
|---|---|
| A repair onto a node with 1.6 times the rows' size | The learner installed its copy, and then stored no entry. a1e7bf5d finished. |
| A follower was paused for over 10 s while deletions freed its leader's full disk | It needed the leader's checkpoint, which did not fit beside its own |
| The same, and then a restart of all nodes | No leader served, because the first commit needs every replica. This reproduces in the simulator. It probably explains two outages of 65 and 135 s on real processes, which were not repeated. |
| Disks full of log, with less free space than the live rows of the oldest segment | Writes stayed refused |

## Cause
The learner was paused to keep the space of a checkpoint that was not due, so nothing ended the pause. In the other cases,
a new checkpoint could only be written beside the old one and its log.

## Fix
A follower is paused for a checkpoint's space only if that checkpoint fits and is due.

A follower can **discard** its checkpoint and its applied log, if the next checkpoint fits only in their space. That is the
leader's, or its own once no increment has fitted for 10 s. A full leader hands over to the first follower with space, and
then does the same.

- It needs a `DiscardPermit`. The leader grants one while a reachable majority without that follower stores all that the
  follower has acknowledged. A follower with an outstanding permit does not count, so of three replicas only one discards.
- The rows stay in memory, and the log keeps its last position, so the replica's votes stay valid. It acknowledges nothing
  and does not stand for election until it has a checkpoint again.
- If the leader's checkpoint does not follow within 15 s, it writes its own from memory.

## Cost
A replica that stops before it has the new checkpoint rejoins through a leader. If the others restarted
too, the shard needed `recover`, until [a later fix](discard-blocks-restart.md). A follower whose disk is
too small for two checkpoints goes through this repeatedly under load. The replication protocol has one more message and field.

## Attempts
- Retaining the leader's log without a deadline was rejected again: it uses up the space for deletions.
- Emptying the follower's directory was rejected: it would count in no quorum, so the case of the restart would need `recover`.
- The first version put the permission in the checkpoint's first chunk. A follower whose own log had filled its disk, and whose
  leader had no newer checkpoint, then stayed behind.
- The follower then waited 5 s for the next offer, and 5 s more for entries. An increment also left no space for its manifest. Both
  made a new test fail once other changes had shifted its timing.
- Independent testing of the fix found a follower that was still paused for good: before the end position of a checkpoint that its leader had written under
  load. No checkpoint is due there, so none keeps its space (`DiskMonitorTest.pausesNoReplicaBeforeTheEndOfItsCheckpoint`). Two simulated workloads missed it.

## Limits
- Other files can take the freed space, as independent testing showed. The replica then stays without a checkpoint, which `status` reports.
- Result files are not discarded, so a disk that results fill still waits for their expiry.
- A shard with one replica has no other copy, so it still needs the space for an increment. Freeing later segments first
  would need a log with holes, which is a new format, and was not built (`UnreplicatedFullDiskTest`). Discarding the log and writing the rows from
  memory was built, and undone. Writes resumed, but a power loss after the discard left the only replica with none of its 1,010 entries
  (`keepsRowsAtPowerLossOnFullDisk`). Rewriting later segments without their superseded rows was rejected by reasoning: it changes
  committed entries, so a backup or a new replica that reads only a prefix would get parts of transactions.
- A new replica still leaves room for the next checkpoint of its node's other replicas.

## Tests
`LogFilledDiskTest`, and in `CheckpointSpaceTest`: `emptyReplicaCatchesUpWithoutSpaceForTwoCheckpoints`,
`followerCatchesUpAfterLongPauseOnFullDisks`, `restartsAfterFollowerWithoutSpaceForTwoCheckpointsFellBehind` and the three that follow it.
