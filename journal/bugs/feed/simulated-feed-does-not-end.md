# A feed repeated the page before a move's activation forever

**Found by** the simulator, in 1 of 6,300 new seeds on commit 553972af: `scripts/simulate list-append-deploys 3030118`.

**How it showed.** After the faults, a consumer that exits when idle waited for 120 s. Its message named shard 0, whose refusal was long past. Shard 1 had answered over 8,000 requests without advancing a cursor.

**Cause.** A range had moved to shard 1, whose arrival record named index 43. Entries 44 and 45 were no batches, and a retained file ended with them. A page ends with its retained file, and a moved range has no
position before its activation batch. So the page returned the cursors unchanged, also those of the shard's other ranges. A page's limit on bytes could do the same.

**Fix.** A page that starts at an arrival continues until it has a batch (`LogReader.readThroughBatch`). The description of a wait names an unfinished shard, and no past failure.

**Cost.** None measured. No format changes.

**Test.** `ChangeFeedScenarioTest.followsAMoveWhoseActivationBatchFollowsAMembershipEntry`.
