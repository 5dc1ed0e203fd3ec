# A shard that returned after its abandonment blocked `recover`

**Found by** a model's second independent test of abandonment.

**Symptom.** The general nodes were restored from copies, and two nodes of a spare shard were removed. The third returned with later data. `recover` then demanded a majority of the
three, and every other recovered shard waited for this one.

**Cause.** The returning node's record replaces the abandonment, and names the removed nodes. No survey includes a removed node, so starting one changed nothing.

**Fix.** If removed nodes prevent a majority, `ForcedElectionPlan` elects among the remaining ones. The shard keeps its rows, and the repair replaces the removed nodes.
A dedicated shard without ranges whose nodes are all removed is abandoned at once. No abandonment of a record with a removed node counts as proven.

Refusing the record was rejected, since the rows would then remain only as files.

**Cost.** If no witness shows the loss, the other shards keep serving, and the shard is abandoned again after `repairDelayMs`. Its replica then keeps its files, and `status` names it.

**Tests.** `RecoveryPlanTest.electsAmongRemainingNodesOnlyIfRemovedOnesPreventAMajority`, `SpareShardPolicyTest`, and `reproductions/found/spares/revived-shard-waits-for-removed-nodes`.
