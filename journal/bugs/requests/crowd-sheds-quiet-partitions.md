# In a large crowd, calls to quiet partitions were refused with the hot one's

**Found by** independent testing of the clients, by a model. a1e7bf5d has it too.

**Symptom.** 1,000 Java clients overloaded one partition twofold, with automatic isolation off. Of their calls to the shard's other partitions, 20 to 34%
failed. With 8 clients none did.

**Cause.** From the code: a call overtakes only a backlog of four calls for each partition in its own client, and each client of a large crowd holds fewer.

**Attempt.** A client counted a partition as hot if most of its recent calls went there. That changed nothing in a model of one receiver and
1,000 clients. But the model also failed with 8 clients, so it showed nothing, and both were discarded. A quiet call that finds no backlog
would still need credit, so a complete fix probably needs the leader to name its hot partition.

**Fix.** The discarded idea was right. In the full simulator, with a load of 2.5 times the capacity, 2, 207 and 204 of 600 quiet calls failed with 8, 320
and 2,000 clients. Now a client finds the partition with two thirds of its recent calls (`DominantPartition`). While the shard is overloaded or calls wait, up
to four calls to other partitions precede the backlog, may use the reserve credit, and are not shed. None of the 600 then failed, and the hot partition's
goodput stayed within 1%. The leader names no partition. This was not repeated on real nodes.

**Tests.** `QuietPartitionTest`, `QuietPartitionScenarioTest`.
