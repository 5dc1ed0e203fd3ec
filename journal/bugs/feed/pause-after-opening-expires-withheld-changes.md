# A pause after an owner's restart let withheld changes expire

**Found by** a model's independent test, from the code. The test below reproduced it.

**Cause.** `OverdueLoanMonitor` protected the files from before a [downtime](owner-outage-expires-withheld-changes.md) for 40 s. A pause or a load of rows used that time without a sample, and a current cursor got `CURSOR_EXPIRED`.

**Fix.** It counts samples.

**Cost.** Those files stay for as much longer as the samples are delayed.

**Test.** `FeedLoanRetentionTest.retainsWithheldChangesIfTheOwnerStopsBeforeItPinsThem`.
