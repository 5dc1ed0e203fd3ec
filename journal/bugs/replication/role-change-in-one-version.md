# A node that changed its role in one version had no replica

**Found by** `scripts/simulate ticketing-control 61011781` at e705ca5a, one of about 12,000 new seeds. The directory had no leader for 60 s.

**Cause.** Node 0 had been a data replica of the directory and had become its arbiter. It restarted with an empty disk, created the data replica of its
initial state, and then learned the latest state. It deleted that replica and wrote a tombstone with the state's version, but created a replica only for a
*later* version. The directory needed that voter, or its waiver, to publish one. `recover --destroyed-nodes` could not help, because it takes
a running node without a status for one that is still opening its replica.

The controller never changes a role in one step, but any node that was down skips the versions in between.

**Fix.** A tombstone also yields to its own version. That version does not assign the deleted role, so it can only assign the other.

**Test.** `ArbiterScenarioTest.changesTheRoleOfANodeWithinOneVersionOfTheDirectory`.
