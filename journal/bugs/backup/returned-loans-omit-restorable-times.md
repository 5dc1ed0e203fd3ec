# Loans that returned during a worker's outage made its end unrestorable

**Found by** a model's second independent test of the archive. Times were "outside the restorable intervals" although no row was lent.

**Cause.** A regression of [the loan periods](listed-time-needs-stopped-borrower.md). A period ended with the round that caught up, and hid the spare period until then.

**Fix.** While a spare shard has borrowed rows, `ChainTail` records the time of each batch that starts with such a loan. The period ends at the last one.

**What remains.** The period still ends with the round if a chain starts or ends in it, or if the worker learns in that round that the borrower is spare.

**Cost.** A scan of the shard's loans for each batch, only while a spare shard has borrowed rows.

**Test.** `ArchiveShardLifecycleTest.listsTheTimesAfterRowsReturnedDuringAnOutageOfTheOwnersWorker`.
