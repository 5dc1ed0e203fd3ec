# Commands and clients kept the nodes of their start

**Found by** models' independent tests of the archive, the feed and upgrades, and by reading for the standby worker and the Kafka connector. Once the listed nodes were gone, the archive stopped and
`changes` exited at the next deploy, and a first bulk call failed. A paused TypeScript client was stranded. The release check converted a node of a running 0.3.0 cluster.

**Cause.** Each client discovered nodes for itself, and each new one started from the `ClusterFile` as it had been read.

**Fix.** A `ClusterFile` carries a `NodeSource`, which the Java client and `AdminClient` both consult. It reads the file again, unless that is a pipe or now describes another cluster.
`archive run`, `changes`, `backup` and `restore` replace it with a `NodeTracker`, which also polls the cluster, so a copy of the file that nobody updates is enough. The TypeScript client and the
Kafka connector cannot share that code, and follow the same two rules. The bulk connections start from the client's nodes, and the release check uses the node's cached state.

**Cost.** Those four commands send one more request a second, and a Kafka task one every 5 s. A client cannot recover if it was paused during the whole replacement and its file is not updated.

**Tests.** `RunningCommandsTest.continueAfterEveryNodeIsReplacedAndAJarIsDeployed`, `ClusterVersionTest.comparesTheReleaseWithAnAddedNode`,
`HotshardSourceTaskTest.continuesOnTheNodeThatHasReplacedTheListedOne`, and the last test of `node-discovery.test.ts`.
