# Scheduled calls never ran after a deploy had changed their home

**Found** by independent testing of the core, by a model. a1e7bf5d has it too.

**How it showed.** A deploy normalized a rare value of the home key. 17 of 30 due calls never ran, and `status` was healthy. The others ran in
another partition than the one that had scheduled them.

**Cause.** Decoding ran the new selector. If another shard served its result, the executor took the call for one of a range that had moved.

**Fix.** A call runs in the partition that its row names. If the function then accesses rows that it may not, it fails, and `status` shows that.

**Cost.** None.

**Test.** `ScheduledCallKeyTest.runsInTheSchedulingPartitionAfterADeployChangesItsHome`.
