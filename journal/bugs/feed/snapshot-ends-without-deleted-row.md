# A snapshot ended without a row whose deletion was withheld

**Found by** `scripts/simulate list-append-control 12203989` on ef8c9881, as a state of the feed that fits no serial order. It was never released.

**How it showed.** A consumer took a snapshot and exited. Its copy lacked one row of a partition, but had none of the other effects of the transaction that had deleted that row. The calls' own history was not at fault.

**Cause.** The partition had a lent row, so its changes were withheld. A snapshot stays open while one of its rows is withheld, but the scan found no further row, because a withheld change had deleted the last one.
A consumer that continued got that deletion later.

**Fix.** `CommitAssembler` keeps a partition's snapshot open if the scan leaves it while a deletion is withheld. The cursor then has the partition's last key, so a restart reads no row again.

**Cost.** Such a consumer exits only after the loan has ended, as it already did for a withheld row.

**Test.** `FeedLoanScenarioTest.endsNoSnapshotThatLacksARowWhoseDeletionIsWithheld`.
