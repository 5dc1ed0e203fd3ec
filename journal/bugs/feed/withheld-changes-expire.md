# Withheld changes expired before they were deliverable

**Found by** a model's independent test of the change feed. If a lent partition changed, and its borrower stayed down for longer than the retention, a current cursor got `CURSOR_EXPIRED`.

**Cause.** A file's retention began at its compaction, although the feed still withheld its changes.

**Fix.** A replica pins its retained files while a loan or fence is overdue, and their retention starts again afterwards (`OverdueLoanMonitor`). See the [design](../../design/feed-and-loans.md).

**Cost.** Values that are deleted on the owner around a borrower's outage stay for `changeRetentionMs` after it. The limits on bytes can still expire the cursor.

**Test.** `FeedLoanRetentionTest` and `RetainedLogTest`.
