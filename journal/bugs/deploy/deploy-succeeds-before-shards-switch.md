# `deploy` succeeded while a shard ran the replaced code

**Found** by a model's independent check of clients' records.

**How it showed.** Two replicas of a shard were cut off from the directory. `deploy` exited with 0, and the shard kept committing with the replaced code.

**Cause.** The command waited only for the nodes that the controller considered live. Also, an idle leader logged its version only with its next batch,
so a replica that had missed the deploy could succeed it.

**Fix.** A leader logs a new version at once, and reports the committed `CatalogFloor` in its status. `ShardConfirmation` waits 30 s for all shards, spare ones
included. `deploy`, `--rollback` and `restore` then name the remaining shards and fail. A node with a replaced jar logs them, and is not ready until they confirm.
A leader of 0.4.0 reports no floor. So before cluster version 3, a shard also counts if the nodes of all its replicas run the version.

**Rejected.** The lineage's last version, which the status already had: a shard merges it from its peers without raising its own version.
Making the controller wait: one lost shard would keep all front ends on the replaced version.

**Cost.** One batch on each idle shard. The command fails while any shard has no leader, although the deploy continues.

**Tests.** `ShardConfirmationTest`; `CatalogUpdateTest.logsVersionOnIdleShard` and `reportsNoVersionBeforeItHasCommitted`.
