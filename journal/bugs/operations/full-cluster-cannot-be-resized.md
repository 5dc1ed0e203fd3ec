# A nearly full cluster could neither grow nor shrink

**Symptom.** Nodes that were added to a cluster above 90% of its row memory stayed empty, while shards refused writes. A `remove-node`
for which the others lacked room never ended, named no cause and could not be cancelled.

**Cause.** A new shard needs three nodes with room, and replicas moved only from a node with four. A removal only marked the node.

**Fix.** Whole replicas leave a node above 80% first, which makes room for a new shard. Allowing an empty shard on full nodes was
rejected: the copy that a range move makes would be refused there. The removal of a running node is first tried on a copy of the plan.

**Cost of cancelling.** A recovered directory restored a node's record from a cache if its state was later. That would resume a cancelled
removal, so only `REMOVED` now counts as later, and a recovery can lose an unfinished removal. A counter would avoid that, but changes a
stored format. Cancelling also restores the earlier witnesses of a shard, and the node that stood in for the leaving one is not asked any more.

**Test.** `FullClusterPolicyTest`, on a model of the nodes; `ZoneStatusTest`.
