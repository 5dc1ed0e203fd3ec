# `restartSafe` missed a cut between two followers

**Found by** the model that fixed the other conditions of `restartSafe`, which left it open.

**Symptom.** While two followers could not reach each other, `status` called their leader's restart safe, although they could not
have elected a successor.

**Cause.** The assessment had only the leader's view of each follower.

**Fix.** Nodes that share a shard already keep a connection, so each node reports its `connectedNodeIds`.
`ShardAssessment.survivesRestart` needs a set of replicas in which each is connected to a majority.

**Limit.** An idle connection whose packets are dropped closes only when its TCP keep-alive fails, after about 25 s.

**Test.** `ClusterAssessmentTest.doesNotCountReplicasThatCannotReachEachOther`.
