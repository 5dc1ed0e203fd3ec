# Large batches created gaps faster than compaction freed them

**Found by** the authors' review of [the compactor](growing-rows-stop-writes.md), by a model. Only the row store was run, not a node.

**Symptom.** 200,000 rows grew from 1,000 to 1,100 bytes, in batches of 4.3 MiB. Resident memory passed 1.35 times the rows plus 8 MiB, where the test stops.

**Cause.** A step visits eight times the growth of resident memory, but visited at most 4 MiB. So a growth above 0.5 MiB between steps was too fast for it.

**Fix.** Only the first step of a pass has that limit. The next batch waits for the step, so resident memory grows by about an eighth of the rows during a pass,
whatever the size of the batches. That also holds on a follower, which cannot refuse writes. A refusal had [blocked legal writes](growing-rows-stop-writes.md) before.

**Cost.** While a pass runs, a batch that adds 4 MiB is followed by a step of 32 MiB. That was not timed.

**Test.** `RowCompactorTest.boundsGapsWhileLargeBatchesResizeRows`, of whose four cases three fail without the fix.
