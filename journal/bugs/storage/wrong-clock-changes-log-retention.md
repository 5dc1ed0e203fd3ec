# One wrong clock changed how long the log was retained

**Found by** a model's review of the code, and reproduced on three processes.

**How it showed.** A node compacted its log while its clock was 30 days ahead. After the correction, its change feed returned a value that had been written and deleted
later, long after `changeRetentionMs`. In the simulator, a clock that stepped ahead, or was corrected from behind, deleted the node's retained files at once.

**Cause.** A retained file was dated and expired by the node's wall clock, and only the first file was tested.

**Fix.** A file that was compacted since the opening ages by the monotonic clock. Its name has the time that the shard's majority confirmed, and an opening derives the age from that, once.
Until a time is confirmed, the earlier of the node's clock and [the time that the replica has reached](restarts-renew-retained-log.md) applies. A time in the future, as release 0.4.0 can have written, counts as that of the last batch. An expired file takes all earlier ones with it.

**Cost.** None measured. The names keep their format.

**Limit.** If a majority's clocks are ahead while a replica opens, it cannot tell that from a long outage, and deletes its retained files.

**Tests.** `ErasureScenarioTest.keepsAndErasesRetainedLogOnTime*` and `RetainedLogTest.expiresSegmentsWithATimeInTheFuture`.
