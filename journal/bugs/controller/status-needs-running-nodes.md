# `status` asked for running nodes to come back

**Found by** the history check's scenario `zones`.

**Symptom.** During a zone's outage, `status` asked for the three running nodes of a new shard.

**Cause.** The survey reads the cluster state after its wait for unresponsive nodes, so the reports can precede a shard of that state.

**Fix.** It asks a node again if its report is older than the state and lacks one of its replicas.

**Cost.** One more request to such a node.

**Test.** `FirstNodeFaultTest.asksForNoRunningNodeOfShardThatIsCreatedDuringSurvey`.
