# Each aborted move leaves a copy of the range's request results on the destination

**Found by** independent testing of range moves, by a model.

**Symptom.** A move [that could not freeze its range](bug-move-freeze-timeout-too-short.md) added a copy of the results to the
destination about every 12 s. After a minute it had 33 and 37 MB, in two runs, against 7 MB on the source. The copies stayed after
the move had ended. No data was lost or wrong.

**Cause** (read in the code). `MoveDestination.handleAbort` deletes the rows, but leaves the results to expire, by default after
24 hours. `NodeAgent.directReplica` restarts the move without backoff, and the new `RangeCopy` sends all results again.

**Not fixed yet.** An untested idea: keep the copy when only the freeze fails, and back off between aborted moves.

**Test**, expected to fail: `UnfinishedIsolationTest.keepsOneCopyOfResultsWhileMoveWaitsForLentRow`. Its move aborts because a lent
row does not return, so a longer freeze timeout does not make it pass. After a simulated minute, the destination has eight times
the source's result files.
