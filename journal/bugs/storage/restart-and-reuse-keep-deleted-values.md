# Restarts and reused log files kept deleted values

**Found by** a model's comparison of the manual's bounds with the [design](../../design/delete-partition.md), which had accepted both.

**How it showed.** A replica that restarted more often than `maxLogAgeMs` never compacted an idle log. Spare files, and the ends of reused ones, kept old records without a bound.

**Cause.** The interval existed only in memory. A file was reused whatever its age.

**Fix.** After an opening, `LogAgeLimit` reads the time of the log's first batch, and starts its first interval there. A file is reused only within the interval in which it was first written, so the old
records in it are compacted and expire no later than those of that interval. An opening cuts off the ends of its segments. Overwriting the ends with zeros was rejected: it can write a whole segment for each compaction.

**Cost.** A file that expires after the default retention is now deleted, and its replacement is filled with zeros, as on a cluster's first day. That was not measured. After an outage of a day, every replica takes a checkpoint,
one at a time on each node.

**Tests.** `ErasureScenarioTest`: `erasesValueFromReusedLogFiles`, `erasesValueWhileAllNodesRestartOften` and `erasesValueOnFollowerThatRestartsOftenWhileAnotherNodeIsDown`. `RetainedLogTest.deletesReusedFilesOfALogWithoutEntries`.
