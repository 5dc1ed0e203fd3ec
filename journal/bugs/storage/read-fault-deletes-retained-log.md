# A brief read fault deleted the retained log

**Found by** a model's independent test of erasure. Reads failed for 3 s on all replicas, and a cursor that was 10 s old got `CURSOR_EXPIRED` for good.

**Cause.** `RetainedLog` took every `IOException` for damage, also a device's error or exhausted file descriptors.

**Fix.** Only invalid content, or a short or missing file, releases a file. After any other failure the replica refuses that read, and the consumer or the archive's worker tries another.
Repeating the read on the replica was rejected: one bad sector in an old file would stall the reader and restart the replica.

**Cost.** If the only copy stays unreadable, its readers get `UNAVAILABLE` until the file expires or an operator deletes it.

**Tests.** `RetainedLogTest.keepsASegmentAfterAReadError` and `ChangeFeedScenarioTest.refusesReadsWithoutExpiringTheCursorWhileRetainedFilesAreUnreadable`.
