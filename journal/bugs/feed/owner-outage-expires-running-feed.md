# An owner's outage during a borrower's expired a running feed

**Found by** a model's second independent test of the feed and of batches. With two of five nodes stopped, a current TypeScript consumer got `CURSOR_EXPIRED`.

**Cause.** Only readable shards' withheld changes counted. After [an earlier fix](rejecting-firewall-hides-shards.md), the owner's stop therefore ended the stream, which had the only copy of a change.

**Fix.** An unreadable shard's withheld changes count too, if their loan was 5 s old when the shard failed. A younger loan starts about as late in the log as the cursor does.

**Cost.** If that owner serves beyond a partition, the stream waits for it, as any stream with withheld changes does.

**Test.** `FeedLoanScenarioTest.reportsWithheldChangesOfAnUnreadableOwnerIfTheLoanWasOverdue`, and `reproductions/found/batches/owner-restart-expires-running-feed`.
