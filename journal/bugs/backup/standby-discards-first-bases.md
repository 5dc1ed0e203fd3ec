# A worker and its standby kept discarding each other's first bases

**Found by** a model's independent test of the archive. With one of three nodes hung, nothing was restorable after 150 s and nine takeovers.

**Cause.** The thread that writes the log also fetched the application for a new chain, and waited about 10 s for the hung node. The standby takes over after 3 s without an object, which discards unrecorded bases.

**Fix.** The bases' thread fetches the application, and a chain starts only afterwards. A longer timeout for takeovers was rejected, since it would delay every real one.

**Cost.** The worker holds the jar in memory for a moment. The upload of the jar, and the fetch after a deploy, still run on the log's thread, so a slow store can cause a takeover.

**Test.** `ArchiveFaultTest.fetchesTheApplicationOfFirstBasesOutsideTheLogStep`.
