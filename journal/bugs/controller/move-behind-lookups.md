# A move did not end while request IDs were looked up on disk

**Found by** the simulator (`bulk-load`, seed 71000030, on release 0.4.0).

**Symptom.** The move of an isolation was still copying after 60 s.

**Cause.** The scan of request results read one file per disk task, and each task waited behind 16 lookups. The shard had many small files.

**Fix.** One task reads up to 64 blocks, from as many files as that takes. With only this change, the seed's move ends after 2 s.

**Cost.** None.

**Test.** `EvictedResultsTest.scansSmallFilesWithFewReads`.
