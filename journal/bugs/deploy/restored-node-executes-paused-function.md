# A node with an older disk executed a paused function

**Found** by a model's independent test of calls.

**How it showed.** A follower was restored from a copy that preceded the pause, and could not reach the directory. It was elected, and committed eight calls.

**Cause.** Only the node's cached cluster state had the pause. The shard's log verified the replica, but did not contain it.

**Fix.** From cluster version 3, a leader logs the revision of the setting, in a new metadata row. A replica with a lower revision neither leads nor executes, as with an older
application. `function pause` waits until all shards have committed the revision, and otherwise names them and fails. Before version 3, it requires all replicas' nodes instead.

A node without a parent now also asks the nodes of its shards for the cluster state. It asked only the next four node IDs, and could have stayed unelectable.

If the directory and all caches have lost a revision that a shard has logged, that shard stops. `status` says so, and `function pause` or `resume` raises the revision above it.

**Cost.** One batch on each shard for each pause and resume. A restored replica cannot lead until it has the newer state.

**Tests.** `CatalogUpdateTest.executesNothingOnReplicaThatHasMissedPause`; `ShardConfirmationTest`.
