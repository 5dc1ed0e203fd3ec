# Stopped nodes ended streams, and a partition into halves did not

**Found by** models' independent tests of the feed's consumers.

**How it showed.** With four nodes cut into pairs, a stream omitted the other side's shards without an error. By the code, a stream ended every 25 s while most nodes were stopped, or while only a stopped replica had the
next changes. Each end replays the withheld changes from a log that can expire.

**Cause.** `ServingShardMonitor` took any unreachable majority for a partition, and nothing else. It asked three fixed peers only whether the shard had a leader.

**Fix.** A stream ends in three cases.

1. A peer reports that the shard serves, and reaches a replica that has not reported the cursor's expiry. Successive surveys ask all peers in turn, and keep those that could read a shard. No test covers that rotation.
2. More than half of the nodes are unreachable, or exactly half whose hosts neither accept nor refuse a TCP connection.
3. Half of the nodes, or a majority of the shard's replicas, are unreachable, and no shard has changes that an overdue loan withholds.

**What remains.** A node cannot tell stopped nodes from a [partition](rejecting-firewall-hides-shards.md). So case 2 also ends streams during an outage, which loses withheld changes if the limits on bytes have released
their log. Case 3 prefers a delay to that risk.

**Cost.** A stream without withheld changes ends about every 25 s while one shard's majority is down.

**Test.** `ChangeFeedTest.probesHalfOfTheHostsOnlyForWithheldChanges` and its neighbors, `ChangeFeedScenarioTest.namesTheStoppedReplicaThatAloneHasTheNextChanges`, and `reproductions/found/recheck/stream-omits-shard-beyond-partition`.
