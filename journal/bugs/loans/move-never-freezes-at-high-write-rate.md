# A range move does not end while over 256 KiB of its changes are in flight

**Found by** independent testing of range moves, by a model.

**Symptom.** With 25 ms added to each fsync and 80,000 purchases/s for one event, `isolate` of that event timed out after 40 s,
in two runs of two. The destination had every row, and the handoff followed within 2 s of the load's end. No data was lost or wrong.
With 10,000 purchases/s, the move took 6 s.

**Cause** (read in the code before the fix). `MoveSource` freezes the range only if `RangeCopy.isNearlyComplete`, which requires fewer than 256 KiB
of unacknowledged chunks. Those include the live changes, which stay unacknowledged for a commit of the source plus one of the
destination. The copy makes progress, so it is not aborted either.

Two further limits had the same effect. The scan had 1 MiB in flight, changes included, so it never reached the end of a partition
that grew faster than that. And changes that exceeded the link's throughput overflowed a buffer of 64 MiB, which aborted the move.

**Fix.** The range freezes once the destination has acknowledged the scan, whatever is in flight. The scan gets as many bytes as the
changes, plus its own 1 MiB, so it always gains. From 16 MiB of unacknowledged changes, `RangeFreeze` pauses the range until they are
below 12 MiB.

**Cost.** The last pause includes the changes in flight. A range that changes faster than it can be copied is slowed to that rate. Under
writes, the scan takes a larger share of the executor and the link.

**Tests.** `UnfinishedIsolationTest`: `movesPartitionWithHighWriteRate`, `movesPartitionThatGrowsFasterThanTheScanWindow`,
`movesPartitionWhoseChangesExceedTheThroughputOfTheLink`.

The test of a range that changes faster than its link carries at first required a result for every call. That held only by chance: the throttled range
gets more calls than it can serve, so some are refused as overload. It now bounds their cause, number and time, and checks each row before and after their retries.
