# With slow commits, a move pauses its range repeatedly and does not end

**Found by** independent testing of range moves, by a model.

**Symptom.** With 125 ms added to each fsync and about 80 purchases/s for one event, `isolate` of that event timed out after 45 s,
in two runs of two, and p99 rose from about 400 to 610 ms. `isolate --undo` timed out too, as did the isolation of an idle partition
of the same shard. All ended once the purchases stopped. No data was lost or wrong.

**Cause** (read in the code before the fix). A freeze must last for a commit of the source plus one of the destination, but `MoveSource.continueCopy`
ends it after at most 240 ms. After eight attempts it aborts the copy, which `NodeAgent.directReplica` starts again. Only a finished
move clears `ShardRecord.outgoingMove`, so no command cancels it, and it blocks the shard's other isolations.

**Fix.** A freeze ends only after a time without an acknowledged chunk: three of the copy's shortest round trips, at least 60 ms,
and doubled after each timeout, up to five times (`RangeFreeze`). The number of attempts has no limit. The next one waits until the
loans that were open at the timeout have ended, so a borrower that is down costs the range one pause.

The controller withdraws a move whose isolation has ended (`MoveCancellationPolicy`), and the source aborts the copy of an order that
was withdrawn. If the handoff was faster, the partition moves back as after any isolation.

**Cost.** With slow commits the one pause is long: 674 ms in the script above, where `isolate` now took 7 s.

**Tests.** `UnfinishedIsolationTest`: `movesPartitionWithSlowCommits`, `pausesPartitionOnceWhileMoveWaitsForLentRow`,
`cancelsMoveWhoseIsolationHasEnded`.
