# A partition could not be isolated again after a refused `--undo`

**Found by** independent testing of the refusal of moves, by a model.

**Symptom.** `isolate` timed out for a partition that was still alone on its shard, and left another empty shard. The controller kept
repeating the refused return.

**Cause.** `Commands.isolatePartition` looked only for a shard whose isolation names the partition. It thus ordered a copy to a new
shard, which was refused too.

**Fix.** If the owner is dedicated and has no isolation, it gets this one.

**Cost.** A return that is running is not withdrawn, since its handoff can have happened. `isolate` waits until it is refused, or until
the partition has moved out and back.

**Tests.** `RefusedMoveTest.isolatesPartitionOnItsShardAfterRefusedReturn` and `isolatesPartitionAgainDuringItsReturn` fail without the fix.
