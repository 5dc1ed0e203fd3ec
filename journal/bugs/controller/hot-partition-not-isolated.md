# Hot partitions were not isolated, or counted as cool

**Found by** a model's independent test of loans.

**Symptom.** An overloaded partition with slow calls was never isolated, and lost its isolation. Neither was any of several equally hot partitions. By the code, a moved partition between half the hot rate and that rate counted as cool.

**Cause.** Reports omitted refused calls, and applied the lower threshold only after an earlier report of the same leader. Only a shard's hottest partition was timed.

**Fix.** Refusals count up to `hotCallsPerSecond`, an isolated partition has the lower threshold, and each partition has its own time.

**Cost.** A partition at or below `hotCallsPerSecond` joins no shared shard, because its cost is unknown.

**Test.** `ReportBuilderTest` and `HotPartitionPolicyTest.isolatesOneOfTwoPartitionsThatAlternateAsTheHottest`.
