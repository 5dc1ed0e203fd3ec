# The log filled a disk for good

## Found by
Independent stress, storage and backup testing, by models, and a review of the code for the same kind of mistake.

## How it showed
| Trigger | Result |
|---|---|
| Overwriting 197 MiB of rows at full speed, on disks of 1,000 MiB | The checkpoint failed for lack of space, and every later write was refused, deletions included |
| One node down | The log retained for it in one shard blocked another shard's checkpoint, and so its writes |
| A leader stepped down during a backup | Its log was never compacted again |
| A follower with too little space for the leader's checkpoint | Each transfer filled the disk and reopened the replica |
| Rows deleted on a full disk (review) | The deletion was refused. If it had logged, it would have been too small to make a checkpoint due |

## Cause
Only a checkpoint frees the log, and nothing kept its space: it was checked once, at the start. The copy took 16 KiB
between two batches of up to 4 MiB. Each kind of retention had its own limit, and none knew of the node's other replicas.

## Fix
Each replica reports a `DiskClaim` to its node's `DiskBudget`, and `DiskMonitor` derives everything from one figure: the
**spare** bytes, which are the usable bytes, less the largest next checkpoint, plus what running work will free.

| Condition, with R for `minUsableDiskBytes` | Effect |
|---|---|
| Spare below R | Retention for followers, backups and spare segments ends. It is recomputed at each poll. |
| Spare below R even without that retention | Full: only calls that shrink the rows run, and one segment of log makes a checkpoint due |
| Spare below R/2 | A follower is paused, unless the quorum needs it. It is offered a checkpoint, which it accepts if that frees enough. |
| Usable below R/8 | Deletions are refused too, and a checkpoint that no longer fits is cancelled |

- The disk is measured after every R/16 bytes, not only every 200 ms. A follower reports how many bytes of entries it can take.
- A checkpoint copies as many bytes as are logged, once space is low or the log has grown by another interval.
- Removed rows count toward the next checkpoint, like logged bytes.
- The first chunk of a transfer names its size. The follower reserves that space or refuses, and the leader asks again after 5 s.
- The directory has a budget of its own, since it must accept writes when data shards have filled the disk.

### Disks that are already full
a1e7bf5d left disks with 996 MiB of log, no checkpoint and 1 MiB free. Space cannot be kept there, only won back. Effects are
whole rows, so a checkpoint that starts after some segments needs only the rows whose last write is in them. If no whole
checkpoint fits, `IncrementPlanner` reads the log and picks the most segments whose rows fit. Those rows and deletions go to
an **increment**, a further rows file of the same checkpoint. That repeats until writes resume, and the next whole checkpoint
replaces all increments. The manifest's version is 3.

- Rejected by reasoning: a replica that deletes its files and rewrites them from memory gives up a voter's data. A whole
  checkpoint without the rows that the log rewrites needs no new format, but does not fit if most rows are cold.
- The first version lost space in every round. It stored the rows of a segment that it did not free, and each restart stored the
  results of the remaining log again. The manifest now names the index through which it holds the results.

## Cost
Writes are refused as soon as the checkpoint's space is all that is left, not only once one is due. A backup or a catch-up
on such a disk can lose its log, and start again. A shard with a full disk executes a call before it refuses it. Scheduled
calls that add data wait, and so do [the later ones](../requests/full-disk-reorders-scheduled-calls.md) of their partition. The replication protocol has changed. Throughput was not measured.

## What went wrong on the way
The script passed after the first version, but its output showed a follower with 800 MiB of log and 5 MiB free.

- The first guess was a backlog sent to a follower that the quorum needs, so that backlog now waits for the checkpoint.
  The follower still filled. A trace showed that the other follower had space, but was within the 5 s by which a pause
  outlasts its cause. The leader counted it as having space, and as unable to replace the first.
- In the simulator, a follower that had resumed with a few KiB to spare was then sent a whole window. A state is too
  coarse for that, so followers report bytes.
- A checkpoint that had just ended still counted as unwritten, which paused a follower needlessly.

## Limits
- A follower that the quorum needs takes entries even into its checkpoint's space. The leader refuses new writes then.
- With calls of several MiB, the copy advances by at most 1 MiB per batch. Refusals then bound the log.
- An increment needs free space for the live rows of the oldest segment, up to 16 MiB, and for the results that are only in
  memory. With less, the replicas [replace their files in turn](no-space-for-two-checkpoints.md).

## Tests
`CheckpointSpaceTest`, `IncrementalCheckpointTest` and `DiskMonitorTest`. The precondition of
`FullDiskTest.refusesWritesWhileCheckpointDoesNotFit`, a lasting refusal, no longer occurred with 300 KiB, so it got 150 KiB.
With 300 KiB, results expired before they filled the disk; that case is back, with three times the retention. Offers of the leader's checkpoint had
also masked the planted defect that a paused follower ignores the expiry floor, which `pausedFollowerDeletesExpiredResults` now detects.

On real processes, a1e7bf5d filled three disks of 1,000 MiB with 197 MiB of rows and their overwrites, and was then upgraded.
Each line is one run.

| Overwritten rows | Free MiB | Result |
|---|---|---|
| All | 0 to 1; 26 | Writes resumed after 10 s |
| 5% | 20 | Writes resumed after 22 s, with 11 increments |
| 5% | 4 to 5 | All rows were served, but writes stayed refused: the oldest segment's rows did not fit |
