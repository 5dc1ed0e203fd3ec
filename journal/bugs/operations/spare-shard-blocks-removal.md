# The stopped nodes of an ended isolation could not be removed

**Found by** independent testing of operations, by a model.

**Symptom.** After `isolate --undo`, the three reserved nodes were stopped. `remove-node` timed out for each, the verdict stayed
`UNAVAILABLE`, and `backup` failed, although the nodes held only an empty shard.

**Cause.** A shard gives up a node through a membership change, which needs a leader.

**Fix.** `SpareShardPolicy` abandons a spare shard that has no leader while one of its nodes is being removed. Its record then has no
replicas, like that of a shard whose creation failed.

The directory's record does not prove that the shard is empty. It can have received a handoff, or have a committed write to a borrowed
row in its outbox. So throughout `repairDelayMs`, the other leaders must together own all hashes, and report no loan, lending epoch or move with
that shard. Otherwise the removal still waits for the nodes. A former owner that names the abandoned shard as its successor no longer
reports a conflict, if the directory has the range on a third shard.

Moving every spare shard to general nodes was rejected. It would copy a sale's request results to them, and not help if the nodes stop first.

**Cost.** Such a removal takes `repairDelayMs`. Until the operator removes a node, the stopped shard still counts as unavailable.

**Test.** `SpareShardRemovalTest`.
