# An unreadable follower deleted the second copy of acknowledged writes

**Found by** a model's independent test of durability, on release 0.4.0.

## How it showed
One follower's fsync hung while the leader and the other follower committed 100 writes. That follower then had read errors for a minute, and emptied its
intact directory. After the loss of the leader's disk, 6 of 105 acknowledged writes remained.

## Cause
`UnreadableReplicaPolicy` took 45 s of heartbeats as proof that a majority of others had every commit. A leader keeps sending them while followers respond, and a
follower with a hung fsync responds without storing anything. Nor did heartbeats show that the files belonged to the leader's history.

## Fix
The replica needs a [permit](../../design/destroying-copies.md#the-permit-for-an-unreadable-replica) from `DiscardCoordinator`. Files that can hold another history are renamed instead of deleted.

## Cost
Two new frames, from cluster version 3 on. Until the upgrade is finalized, an unreadable replica is not rebuilt in place. If its vote file is unreadable too, and the shard
has ever had a full restart, its files are renamed, and take space until an operator deletes them.

## Tests
`CopyDestructionTest`. `DamagedReplicaTest` still shows the rebuild.
