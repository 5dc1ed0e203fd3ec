# Each aborted move leaves a copy of the range's request results on the destination

**Found by** independent testing of range moves, by a model.

**Symptom.** A move [that could not freeze its range](move-freeze-timeout-too-short.md) added a copy of the results to the
destination about every 12 s. After a minute it had 33 and 37 MB, in two runs, against 7 MB on the source. The copies stayed after
the move had ended. No data was lost or wrong.

**Cause** (read in the code before the fix). `MoveDestination.handleAbort` deletes the rows, but leaves the results to expire, by default after
24 hours. `NodeAgent.directReplica` restarts the move without backoff, and the new `RangeCopy` sends all results again.

**Fix.** A freeze that times out no longer aborts the copy, and neither does a destination that is unresponsive for less than 30 s. A
copy that still fails is repeated after 5 s, and then after twice the previous delay, up to 43 minutes. A move that is
[refused](../memory/isolate-exhausts-row-memory.md) is withdrawn.

**What remained** until a [later fix](../storage/result-files-keep-deleted-values.md). A copy that is cancelled, refused or ended by a failover of its source leaves the results that it had sent, until they
expire. Its rows are deleted. In the simulator, with a retention of an hour, an idle destination that owned no range held its 135 KB as long as the source did, and none after 61 minutes.

Two ways to delete them earlier were examined in the code, and neither was built, because a mistake would execute a retry twice:

- Deleting whole files. A file records no range of partitions, and a destination that serves other ranges mixes their results into the same files.
- Rewriting the files without the range. A destination that has owned the range before needs its earlier results and its image for `recover`, and a repeated move
  adds live results meanwhile. Only the epoch tells them apart, and that is one byte, which wraps around. Followers would also need a new log effect, and space for the new files.

**Cost.** While a borrower is down, the destination holds the copy, and logs the range's changes.

**Tests.** `UnfinishedIsolationTest.keepsOneCopyOfResultsWhileMoveWaitsForLentRow`, in which the destination had eight times the source's
result files after a simulated minute, and `MoveScenarioTest.delaysRepetitionOfFailedCopy`.
