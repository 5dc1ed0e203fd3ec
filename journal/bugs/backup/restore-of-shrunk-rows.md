# A restore of large rows that had shrunk needed more memory

**Found by** the test of [an earlier fix](restore-splits-full-pages.md), which left it as an expected failure.

**Cause.** The restore omitted a scanned value that far exceeded the final one. The final value came after the scan, and was inserted into full pages.

**Fix.** At the first such row, `ChangeMerge` reads the scan and the changes again, and loads the final values of the shrunk rows. It then sends them in key order. A scanned value is sent only
if it exceeds the final one by at most a sixteenth. Keeping all large values in the index would have needed memory for rows that have not shrunk.

**Cost.** Only a shard with such rows is read again, at most four times. Each time, the command holds up to a quarter of the bytes of the changes' large values.

**Test.** `RestoreCapacityTest.needsNoMoreMemoryForLargeValuesThatShrinkMuchAfterTheScan`.
