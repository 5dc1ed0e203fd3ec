# A range move does not end while over 256 KiB of its changes are in flight

**Found by** independent testing of range moves, by a model.

**Symptom.** With 25 ms added to each fsync and 80,000 purchases/s for one event, `isolate` of that event timed out after 40 s,
in two runs of two. The destination had every row, and the handoff followed within 2 s of the load's end. No data was lost or wrong.
With 10,000 purchases/s, the move took 6 s.

**Cause** (read in the code). `MoveSource` freezes the range only if `RangeCopy.isNearlyComplete`, which requires fewer than 256 KiB
of unacknowledged chunks. Those include the live changes, which stay unacknowledged for a commit of the source plus one of the
destination. The copy makes progress, so it is not aborted either.

**Not fixed yet.** An untested idea: freeze once the last scanned chunk is acknowledged and the oldest unacknowledged one is recent,
whatever its size. [The freeze's timeout](bug-move-freeze-timeout-too-short.md) then applies.

**Test**, expected to fail: `UnfinishedIsolationTest.movesPartitionWithHighWriteRate`. It delays commits with slow links and writes
large rows, in the simulator.
