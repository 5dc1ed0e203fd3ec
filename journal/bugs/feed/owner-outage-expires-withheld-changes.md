# Withheld changes expired if their owner was down before it pinned them

**Found by** a model's independent test of the feed's consumers. After an outage of a borrower and then of the owner, a current cursor got `CURSOR_EXPIRED`.

**Cause.** A replica pinned the files of the 60 s before it found a loan overdue. Its downtime counted toward those 60 s, and toward the retention.

**Fix.** If its checkpoint has a loan or a fence, a replica measures that period from its last compaction during the first 40 s after its opening. It expires none of those files meanwhile.

**Cost.** Those files can stay 40 s longer. If a loan is then overdue, they are pinned even if they precede it.

**Test.** `FeedLoanRetentionTest.retainsWithheldChangesIfTheOwnerStopsBeforeItPinsThem`.
