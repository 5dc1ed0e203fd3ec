# In a large crowd, calls to quiet partitions are refused with the hot one's

**Found by** independent testing of the clients, by a model. a1e7bf5d has it too. It is open.

**Symptom.** 1,000 Java clients overloaded one partition twofold, with automatic isolation off. Of their calls to the shard's other partitions, 20 to 34%
failed. With 8 clients none did.

**Cause.** From the code: a call overtakes only a backlog of four calls for each partition in its own client, and each client of a large crowd holds fewer.

**Attempt.** A client counted a partition as hot if most of its recent calls went there. That changed nothing in a model of one receiver and
1,000 clients. But the model also failed with 8 clients, so it showed nothing, and both were discarded. A quiet call that finds no backlog
would still need credit, so a complete fix probably needs the leader to name its hot partition.

**Test.** `QuietPartitionTest.overtakesSmallBacklog` is expected to fail.
