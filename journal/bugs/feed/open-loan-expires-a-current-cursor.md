# An open loan expired a cursor that had missed nothing

**Found by** a model's independent test of the change feed. A borrower was down with one row for longer than the owner retained its log. A consumer that had
kept up restarted from a cursor that was 1 s old, and got `CURSOR_EXPIRED`.

**Cause.** The cursor's replay position stayed at the loan's grant, although nothing was withheld. Only that entry told a new process of the loan.

**Fix.** The owner logs the records of old loans again (`Lender.refreshLoanRecords`). A partition without withheld changes needs only the latest ones
(`OpenLoans.advanceStart`). No format changes.

**Cost.** While a loan is older than 500 ms, its owner commits a small batch every 500 ms, with at most 1,000 records a second.

Withheld changes and fences needed [another fix](withheld-changes-expire.md).

**Test.** `FeedLoanRetentionTest`.
