# A hot partition showed no errors during an overload

**Found by** independent testing of the console in a browser, by a model.

**Symptom.** Its row had 0 errors while 118,000 calls/s were refused.

**Cause.** The row counted replies of the executor. Clients and queues refuse calls before that, and report only a count per shard.

**Fix.** A hot partition's measurement includes its shard's refusals in the same window. The console and `status` add them to the errors,
and mark the sum as an upper bound.

**Rejected.** Dividing the refusals among the hot partitions would be wrong when many quiet partitions cause the overload. An exact
count needs the partitions in every call frame.

**Cost.** One field read per poll of a shard.

**Test.** `CallStatisticsTest`, `ConsoleFiguresTest.includesShardRefusalsInErrorsOfHotPartition` and `console.test.ts`.
