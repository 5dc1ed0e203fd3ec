# After a full restart, a follower without space blocks its shard

**Found by** a model's review of the limits in this journal. **It is not fixed.**

**How it shows.** All voters restart, and one has no space for the checkpoint that it needs. The shard serves nothing until that space is freed.

**Cause.** Any restarted voter can be a copy, so the first commit needs the acknowledgement of each.

**Why it stays (reasoned).** The [safety argument](../../design/replication.md#fault-model) covers a commit without that acknowledgement only by treating the follower as a waived
voter. That uses up the one bad disk that the fault model allows, which only an operator can decide: by stopping that node and naming it in `recover --destroyed-nodes`.

A related limit no longer exists. A follower that has discarded its checkpoint, one emptied disk and a full restart need only `--destroyed-nodes`, as
`CheckpointSpaceTest.recoversWithOneDiscardedCheckpointAndOneEmptiedDisk` shows.

**Test.** `CheckpointSpaceTest.servesAfterFullRestartWhileOneFollowerHasNoSpaceForTheCheckpoint` is expected to fail.
