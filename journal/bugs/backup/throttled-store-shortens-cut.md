# A throttled store made the latest cut omit archived writes

**Found by** a model's independent test of the archive. S3 refused the reads of one prefix for 5 s. `backup --archive` exited with 0, and its cut had about a fifth of the archived payments.

**Cause.** The [fix for damaged S3 objects](damaged-s3-object-blocks-restores.md) took two failed reads for damage, and a cut without `--time` ends before any damage.

**Fix.** Throttling is never damage. Other failed reads cannot be told from damage by their status, so the worker still repairs them, but they are no proof: a cut that would end earlier
because of one fails, and names the `--time` that gives up the later writes. That also covers read errors in a directory.

**What went wrong.** The first version missed the reads that search for the last intact object before a missing one. A further independent test found that.

**Cost.** If the store can never read an object that the latest time needs, the operator must pass `--time`.

**Test.** `ArchiveFaultTest.takesNoEarlierCutBecauseOfAnUnreadableObject`, `S3ObjectStoreTest`.
