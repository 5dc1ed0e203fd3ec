# A restart that `status` called safe stopped the shard

**Found by** independent testing of operations and of storage, by models.

**Symptom.** With one follower cut off from its peers, or with its disk full, every node was `safe`. After the restart of another node
the shard had no leader.

**Cause.** `ShardAssessment.survivesRestart` counted every verified replica.

**Fix.** It counts a replica only if its leader reaches it, it is caught up and stores entries, and its own disk has space. No
restart is safe while the shard commits nothing. A cut-off replica is described as unreachable from its leader, not as catching up.

A cut between two followers is the subject of [journal/bugs/network/cut-between-followers.md](../network/cut-between-followers.md).

**Cost.** A restart is also called unsafe while another replica is briefly behind.

**Tests.** `ClusterAssessmentTest`: `doesNotCountReplicaThatItsLeaderCannotReach` and `doesNotCountReplicaWithFullDisk`.
