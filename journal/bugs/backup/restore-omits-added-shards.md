# A restore omitted the shards that the controller had added

**Found** by the authors' review of an earlier fix, by a model, and listed as a known issue.

**Symptom.** A backup with a large partition on reserved nodes "does not fit" in an equal cluster, unless the backup listed the isolation.
It lists no automatic one, and a backup of a1e7bf5d lists none. The balancer's shards were missing too, and with them all the old ranges.
If a node failed while a listed isolation was created, the controller abandoned the shard, and the restore continued without a word.

**Cause.** `restore` could create a shard only with `isolate`, which needs the partition's name. It took a partition on a general shard
for the end of that command, which is also the state after an abandoned isolation.

**Fix.** Every manifest has the ranges and the size of each shard. `ShardProvisioner` adds the missing general shards, and a spare for each
shard with only single hashes, on the nodes with the fewest bytes of the backup. `RestoreLayout` maps the shards by their order, not their
IDs. After the restore, the controller treats such a spare as an ended isolation: the partition returns once a general shard has room.
A creation that is abandoned is attempted three times, and then reported.

**Rejected.** Storing the names of automatic isolations: that helps neither older backups nor a partition whose return was refused.
Adding shards for every backup: general shards are never removed, so a small backup would change a cluster's shape for nothing.

**Cost.** One more command of the controller, `AddShard`. A cluster with fewer shards than a large backup, but enough nodes, gets more.

**Still open.** The replicas need not be on the same nodes as before, and a listed isolation gets its nodes without regard to its size.
So the backup of nearly full nodes can fail to fit in an equal cluster, until `rowMemoryBytes` is raised.
`RestorePlacementTest.restoresBackupOfNearlyFullNodes` is expected to fail. No fix was attempted: a greedy placement by size can fail too, and
repeating the old placement needs it in the manifest, which is a stored format.

**Later.** `restore` now creates dedicated shards from the largest down, each on the emptiest nodes, listed isolations included
(`IsolateOnNodes`). That test passes. A greedy placement can still miss one that fits.

**Test.** `UnlistedIsolationRestoreTest`.
