# A repeated `remove-node` failed on a local cluster

**Found by** independent testing of the commands, by a model.

**How it showed.** Repeating a finished `remove-node` exited with 1.

**Cause.** `LocalCluster.removeNode` looked the node up in the cluster file, from which the first run had deleted it.

**Fix.** The directory validates the ID, as for any other cluster, and the process is found by its node's path.

**Test.** `RepeatedCommandTest.repeatsRemovalOfLocalNode`.
