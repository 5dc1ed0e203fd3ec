# An archive accepted a cluster that was created again with the same ID

**Found by** a model's independent test of the operators' procedures. The surviving worker archived the empty cluster, and the latest cut had no rows.

**Cause.** The ID comes from `init`, and the worker took the new history for a return to copies of the disks.

**Fix.** The catalog has the first term of shard 0, whose nonce is random. A copy of the disks has the same one, and a recovery from nothing has a term of a later epoch. With any other, the worker exits.
No later time is then restorable, since it needs shard 0.

Later shards prove nothing: a cluster that returns to copies creates them again.

**Cost.** One trailing field of the catalog, which 0.4.0 ignores. The worker notices only after it has copied shard 0, and the other slices' workers continue.

**Test.** `ArchiveDisasterTest.refusesAClusterThatWasCreatedAgainWithTheSameId`.
