# Removed replicas stayed for good, and kept their nodes unready

**Found by** a model's independent test of replica deletion. Both cases were regressions of [the stricter deletion](../../design/destroying-copies.md).

| How it showed, and why | Fix | Test |
|---|---|---|
| A follower was down while its range moved away and its shard was abandoned. Its rows still assigned it the range, and no replica was left to tell it more. Deleted rows stayed in its files. | A replica is deleted if the controller has abandoned its shard on the proof that other leaders own all hashes. The version of the replica set shows that. | `SpareShardRemovalTest.deletesReplicaThatMissedTheDepartureOfItsRange` |
| An unreadable replica was replaced. It got no more heartbeats, and so no permit, and its commit point was unreadable too. | After 45 s, it asks the leader with a lower bound. The leader confirms only if the shard cannot have lost a commit after that bound. | `ReturningVotersScenarioTest.deletesRemovedReplicaWithUnreadableFiles`, `keepsSecondHistoryOfRemovedReplicaWithUnreadableLog` |
| Either replica failed its node's readiness probe, which stops a rolling restart | The probes and the warm-up ignore replicas that the directory omits. `status` warns of one that cannot open. | `ReadinessTest.reportsNodeAsReadyAndWarnsWhileItsRemovedReplicaCannotOpen` |

## Cost
The lower bound needs cluster version 3, because a leader of 0.4.0 confirms it without that check. If the hard state is unreadable and all nodes have ever restarted together, no proof exists, and the files stay.

If all other shards and the directory are restored from older copies, and the operator then has a spare shard abandoned, a replica with later rows of that shard is deleted.
