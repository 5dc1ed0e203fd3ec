# First-start markers created an existing shard again

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Three of seven nodes started without their volumes, and with a read-only configuration that still had its
marker. Their shard elected a leader and answered `WALLET_NOT_FOUND`, while `status` was healthy.

**Cause.** A marker on an empty disk looks like a new cluster, and no other node recorded that the shard had had a leader.

**Fix.** The [witnesses](restored-shard-serves.md) record each shard's committed position. A shard's first leader waits up to 2 s
for them, and serves nothing if one knows a position that it lacks. A witness that starts later stops it then. The empty replicas
are still formatted and elect a leader, since only a leader asks. Once the volumes are mounted, the shard resumes without `recover`.

**A discarded attempt.** A separate record of each shard's first timeline, which kept the founders from voting, was built and
passed its tests. It was dropped because the witnesses hold the same evidence.

**What remains.** If no other witness runs, the empty shard serves until one starts. If every witness is one of the emptied nodes,
as in a cluster of three, nothing can tell it from a new cluster: the nodes have the same configuration, markers and empty directories as
at a late first start, after which they must serve. So no fix is possible while a marker alone creates a cluster.
`UndetectedLossTest.servesNoEmptyStateIfMarkersCreateAllNodesAgain` is expected to fail.

**Cost.** A new shard serves up to 2 s later if a witness is down.

**Tests.** `UnmountedVolumesTest`; `WitnessCheckTest.servesNothingFromShardThatMarkersCreatedAgain` and
`stopsShardThatMarkersCreatedAgainWhenWitnessStarts`.
