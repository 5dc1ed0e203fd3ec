# A damaged `durable-end` hid the damage to a sole replica's last commit

**Found by** a model's review of the limits of [an earlier fix](sole-voter-loses-last-group.md), and reproduced in the replication tests.

**How it showed.** With one wrong bit in its last entry and one in `durable-end`, the only replica of a shard served without that commit.

**Cause.** A damaged `durable-end` counted as a torn write, and so did the last group.

**Fix.** That file is written between two groups, so one crash cannot tear both. If it is damaged and the log has a record's header after its intact part, the opening reports damage. An opening also deletes a torn `durable-end`.

**Cost.** One more scan of the last segment after a torn `durable-end`. No format changes.

**Limit.** If the damage also erases every header of the last group, the files equal those that a power loss leaves while it tears `durable-end` after the previous group. No reader can tell them apart.

**Test.** `SoleVoterDamageTest.refusesToServeIfLastCommitAndDurableEndAreBothDamaged`. `reportsNoDamageAfterPowerLossUnderLoad` checks for false reports.
