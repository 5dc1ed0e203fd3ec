# Recovering from a full disk

## Problem
A disk that request results had filled stayed full after they expired, and its shard changed leader 8 times in 10
simulated seconds. The first guess was a single cause: the expiry floor is logged only with a write. `FullDiskTest`
showed that each of these needed disk space, or log growth, to free disk space.

| Cause | Change |
|---|---|
| The floor was logged only with a write. An idle shard also kept its results, on a disk that it shares. | A leader logs the floor by itself every 10 s, until its last result has expired. The reserve holds those batches. |
| The durable checkpoint kept expired result files until the next checkpoint | The manifest is published again without them |
| A checkpoint was due only after 128 MiB of log, and up to 12 compacted segments were kept for reuse | On a full disk one segment makes it due, and two are kept |
| A checkpoint that did not fit used up the reserve, and the replica failed and reopened in a loop | It does not start. The disk then counts as full, or else the log would take the space that expiry frees. |
| A leader with more space wrote until its followers had none | Followers report a full disk |

A replica with a full disk is a last resort in elections, and no leader transfers to one. That ends the circulation.

## When a follower's disk stops writes
Refusing writes for any full follower lets one failed disk stop a sale. The first attempt therefore refused only if no
quorum had space. With three equal disks, the first to fill then took no more checkpoints, its log used up the reserve,
and it reopened 172 times while the other two gained a few seconds. Now the leader also refuses if its own space is low.

## Safety of the shorter manifest
The checkpoint's rows hold an older floor than the one that expired the files. That later floor has committed, and a
replica serves only after it has applied all committed entries, so no ID of a deleted file is executed again. Only
`recover --accept-data-loss` can lose that entry, and the floor then [catches up at once](../bugs/clocks-and-ids/recover-repeats-ids.md).

## A follower that fills alone
While a quorum had ample space, a full follower appended until a write failed. It then missed the floor, and needed an
operator. Emptying it automatically would give up a voter's log, so that one more restart stops the shard. Instead:

- Below half of the reserve, its leader pauses replication to it, unless the quorum needs it. Pausing at "full" would stop
  a follower that has gigabytes free but no room for a checkpoint, and withhold the deletions that make room.
- The paused follower is sent the committed floor beside the heartbeats. The argument of the previous section applies.

That was expected to be enough, and all five cases of the test still failed. A checkpoint transfer took the last byte
between two checks of the disk. The log opens before the store deletes unfinished files, and needs space to open, so
4,074 openings failed. On an exhausted disk those files now go first. The reopened replica reports the exhaustion, so that
it gets the floor before the next transfer.

## A removed replica that cannot open
It was never deleted, because only an open replica compared its history with its successors'. Deleting it after a
timeout could lose a second history. The comparison needs only a commit point, which the vote file and the manifest hold,
so the agent reads those and asks the leader (`RemovalChecker`).

## Limits
- Catching up takes space for the leader's checkpoint beside the follower's own. journal/bugs/storage/log-fills-disk.md has the later
  rules for that, and for the space of the next checkpoint.
- The files of a damaged checkpoint are kept until a new one is durable, since they can be the last copy.
- The size of a checkpoint is estimated by the rows' memory, which is larger than the file.
