# A restored cut needed more row memory than its cluster had

**Found by** a model's independent test of restore. Rows of 62.1 MB needed 72.1 MB in an equal cluster, which then refused inserts.

**Cause.** [The merge of scan and changes](restore-loads-deleted-rows.md) omitted a scanned row whose final value exceeds 108 bytes. That value came later, and was inserted into full pages.

**Fix.** A restore sends the scanned value in key order, and the final one replaces it in place, as in 0.4.0. A placeholder would not do, because a change feed of the new cluster delivers the loaded values.

**What remained.** A scanned value that exceeded the final one by more than 128 bytes was still omitted, so that the restore needs no memory for it. Such a row could enlarge its page,
until [a later fix](restore-of-shrunk-rows.md).

**Cost.** These rows are sent twice, and need up to 128 bytes more until the final value arrives. The command's index has 8 bytes more for each changed large row.

**Test.** `RestoreCapacityTest.needsNoMoreMemoryForLargeValuesThatChangeAfterTheScan`.
