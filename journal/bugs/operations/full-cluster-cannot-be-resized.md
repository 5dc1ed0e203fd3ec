# A nearly full cluster could neither grow nor shrink

**Symptom.** Nodes that were added to a cluster above 90% of its row memory stayed empty, while shards refused writes. A `remove-node`
for which the others lacked room never ended, named no cause and could not be cancelled.

**Cause.** A new shard needs three nodes with room, and replicas moved only from a node with four. A removal only marked the node.

**Fix.** Whole replicas leave a node above 80% first, which makes room for a new shard. Allowing an empty shard on full nodes was
rejected: the copy that a range move makes would be refused there. The removal of a running node is first tried on a copy of the plan.

**Cost of cancelling.** A recovered directory restored a node's record from a cache if its state was later. That would resume a cancelled
removal, so only `REMOVED` now counts as later, and a recovery can lose an unfinished removal. Cancelling also restores the earlier witnesses of a shard, and the node that stood in for the leaving one is not asked any more.

**No rule restores exactly the unfinished removals.** A node caches a removal and stops. The operator cancels it or does not, and the other nodes are
restored from earlier copies. Both runs leave the same files, with or without a counter, and need opposite results. A forgotten removal can be repeated,
whereas a finished one is final. Ordering the records by state was built again: it finished the removal in both runs
(`DirectoryRecoveryTest.resumesNoRemovalThatOnlyCacheHas`), and was undone. A counter, which changes a stored format, would help only if the last command's record survives.
If a cache returns before the directory has stored a later version, the directory adopts all of it, and so resumes the removal in both runs.

**Test.** `FullClusterPolicyTest`, on a model of the nodes; `ZoneStatusTest`.
