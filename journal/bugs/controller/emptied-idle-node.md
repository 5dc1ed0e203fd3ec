# An emptied node without replicas never created one

**Found by** a model's independent test of consensus.

**Symptom.** The node got neither an arbiter nor a rebuilt replica until its restart.

**Cause.** Only the opening of a replica restored the data directory's layout, and the agent needs that layout first.

**Fix.** Each disk task of the agent restores it.

**Cost.** Two checks for a file per task.

**Test.** `EmptiedIdleNodeTest`.
