# On full disks, refused calls were logged, and a follower dropped out

**Found** by independent testing of [the fix for full disks](../storage/log-fills-disk.md), by a model. It was never released.

**How it showed.** All disks were full, and clients kept sending writes that borrow rows. None succeeded, but after 45 s a follower
needed a checkpoint that did not fit. One crash of another node then stopped all reads.

**Cause.** A call runs on a full disk to show whether it shrinks the rows. It borrowed its rows first, which both shards logged.
That log made checkpoints due, and the leader compacted it without regard for a follower that was briefly paused.

**Fix.** On a full disk, a call that lacks a row is refused without a loan. A full leader retains entries for a reachable follower for
10 s after a checkpoint has passed that follower.

**Cost.** A deletion that needs a row from another shard is refused, as on a1e7bf5d. A paused or slow follower can prolong a refusal
of writes by 10 s.

**What remained.** After a longer pause, during which deletions led to a checkpoint, the follower stored nothing until it had space for a
whole checkpoint; [a later fix](../storage/no-space-for-two-checkpoints.md) ended that. Retention without a deadline was not built: one follower's disk could then keep the leader's full for good.

**Tests.** `CheckpointSpaceTest`: `borrowsNoRowForRefusedCall` and `followerCatchesUpAfterShortPauseOnFullDisks`.
