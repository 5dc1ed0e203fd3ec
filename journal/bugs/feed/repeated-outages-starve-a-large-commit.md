# Repeated outages kept a large commit from arriving

**Found by** a model's independent test, from the code. The test below reproduced it.

**Cause.** A consumer discarded the parts of a commit after each failure of 5 s, so it never finished one that took longer to read than the time between two failures.

**Fix.** The timeout doubles with each restart, until such a commit ends.

**Cost.** The other shards wait that much longer. An HTTP stream still ends with `UNAVAILABLE` after 5 s, and its successor starts the commit again.

**Test.** `FeedLoanScenarioTest.deliversACommitDuringWhichTheOwnerFailsAgainAndAgain`.
