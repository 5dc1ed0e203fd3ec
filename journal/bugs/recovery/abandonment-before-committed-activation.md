# The abandonment of a spare shard lost a partition

**Found by** a model's independent check of histories. The loss through restored nodes was a lead of an earlier test.

## How it showed
A partition returned from its dedicated shard while the destination's disks hung. `isolate --undo` succeeded, and `remove-node` abandoned the dedicated shard.
After the destination's restart, no shard owned the partition. Even after `recover`, running nodes sent its calls to the abandoned shard.

## Cause
Leaders reported their uncommitted ranges, and the controller took those as proof that the source was empty. The same mistake had [lost a charge](../loans/abandonment-before-committed-return.md).
Clients and leaders followed a former owner's redirect to a shard without replicas, and kept that route until the next directory version.

## Fix

| Fact behind an abandonment | Now |
|---|---|
| Another shard owns the range | A leader reports a range only once its activation has committed. The directory and `isolate` wait for that too. |
| Any other state of a leader | While its commits are stalled, a leader vetoes every abandonment. |
| The reports are current | As before, they must agree throughout a repair delay, and a leader without a quorum steps down. |
| No queued request or open loan | As before: [requests](../loans/row-lent-to-abandoned-shard.md), [loans](../loans/abandonment-before-committed-return.md) |
| The other nodes are not older copies | After a restart of all voters of the directory, and until all nodes have answered, the record marks an abandonment as unproven. |
| A leader of release 0.4.0 has committed what it reports | [It must commit a later entry](abandonment-during-upgrade.md). |

After an unproven abandonment, a replica keeps its files if it owns a range, has an unconfirmed handoff or cannot open. No route leads to an abandoned shard.

Keeping every replica that owns a range was rejected: one that had only missed the range's departure would stay for ever.

## Cost
The directory learns of a move one commit later. An outdated replica [can stay](kept-replica-retains-deleted-rows.md) after an unproven abandonment. The mark uses a field that release 0.4.0 reads and ignores.

## Tests
`SpareShardRemovalTest`: `keepsSourceUntilTheActivationHasCommitted`, `keepsSpareShardWhileAnOwnerCommitsNothing` and `keepsReplicaWhoseRangeArrivedAfterTheCopiesOfAllOtherNodes`.
`RetryTest.ignoresRedirectToAbandonedShard`. The stored handoff and the leaders' routes have no test of their own.
