# No node got the application once the initial nodes were replaced

**Found by** independent testing of operations and of the clients, by a model.

**Symptom.** In a cluster without a deploy, each node that was added or emptied later stayed at version -1 and led no shard.
All shards stopped with the last node that had the application.

**Cause.** `ApplicationHost` asked the nodes of `init`, and updated that list only at a deploy. The commands asked only the
nodes of their cluster file.

**Fix.** `PeerNodes` lists the nodes of the current cluster state for each request; a command reuses its survey for 30 s.

That does not repair a cluster in which no node has a version history any more. A node without one now reports its
configured jar. The history starts again if no node that answers has one, and all nodes have the same jar, or a majority
has had it for ten attempts. The node must have heard from the directory, so emptied nodes whose peers are down still wait.

**Cost.** In that state nothing can check the jar against the data. It is the one that `add-node` copied. If a1e7bf5d had
also emptied a replica that could not catch up, the restart for the upgrade leaves no verified majority, so those shards
need `recover` as well.

**Tests.** `ApplicationDistributionTest`: `givesApplicationToNodeThatIsAddedAfterInitialNodesAreGone`,
`restartsHistoryThatNoRunningNodeHas` and `asksNodesThatClusterFileDoesNotList`.
