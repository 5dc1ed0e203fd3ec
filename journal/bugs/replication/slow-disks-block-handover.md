# Slow disks blocked the removal of a leader

**Found by** a model's independent test of durability.

**Symptom.** `remove-node` timed out while writes continued and every fsync exceeded the election timeout.

**Cause.** The handover aborted after one election timeout, before the last entry could commit.

**Fix.** The handover of a membership change waits for that commit, and then as long again for its target.

**Cost.** With stalled disks, such a handover pauses the shard for up to 50 election timeouts.

**Test.** `MembershipTest.removesLeaderUnderLoadWhileEveryFsyncExceedsElectionTimeout`.
