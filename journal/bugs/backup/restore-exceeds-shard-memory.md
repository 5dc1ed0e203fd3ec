# A backup did not restore into a cluster with the same options

**Found by** independent testing of backups, by a model.

**Symptom.** A cluster with one isolated event used 74% of its row memory. Its restore into an equal cluster filled shard 0, waited 60 s and
failed, as did each repetition. A cluster whose shards had reached their limit failed in the same way.

**Cause.** The restore loaded the new cluster's initial, equal ranges, whereas the rows had fit only because of isolations and balanced
ranges. It also applied the limit for calls, which the source's last call had exceeded, and retried that permanent refusal.

**Fix.** If the new cluster has the same general shards, `restore` gives it the old layout. It repeats the operator's isolations, which a
backup now lists. Once all shards have stopped serving, it moves the still empty ranges (`RestoreLayout`), and the balancer leaves those
shards alone. In any cluster, a shard can load beyond its own limit while its nodes have memory, and a node to 110%. A refusal beyond
that ends the command at once.

Assigning ranges by size was rejected. It needs another pass over the backup, and an estimate of row memory from encoded rows.
The old layout is known to fit.

**What remains.** A shard that ends above its limit refuses growth until it is relieved. A backup that does not fit is refused while it
loads, not before. A [second fix](restore-omits-added-shards.md) covers the shards that no operator had asked for.

**Tests.** `RestoreCapacityTest`, and `BackupCommandTest.restoresIsolationIntoClusterWithSameShards`.

Independent testing of this fix found a regression: with one of three nodes down, the isolation was refused, and so was the restore. It now continues without
that isolation (`BackupCommandTest.restoresWithoutIsolationWhileANodeIsDown`).
