# A node that could not load a deployed jar ran the replaced one, and counted as healthy

**Found** by independent testing of the core and of operators' tools, both by a model. a1e7bf5d has it too.

**How it showed.** Reserved nodes missed a deploy and could not reach the others' HTTP ports. `status` was healthy and called every restart safe.
After `isolate`, a transfer committed without the new version's fee.

**Cause.** Only a shard's logged version stopped an outdated leader, and a move did not pass it on. `status` knew only of nodes without any application.

**Fix.** A move's activation raises the destination's version. A node that fails to load the shards' version drops its application until it succeeds, so
it neither leads nor counts as ready.

**Cost.** A range that arrives at a shard whose nodes all lack the jar waits for them.

**Tests.** `CatalogUpdateTest.executesNothingUnderVersionOlderThanMovedRangeHasUsed` and `ApplicationDistributionTest.reportsNodeThatCannotLoadTheDeployedJar`.
