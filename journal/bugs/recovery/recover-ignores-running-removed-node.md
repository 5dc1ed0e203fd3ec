# `recover` lost commits that a running, removed node had

**Found by** a model's independent test of [the election without removed nodes](abandoned-shard-returns-after-restore.md). No release had the bug.

**Symptom.** A restored directory had removed two of a shard's nodes. One of them ran with the most recent log, but `recover --accept-data-loss` elected the third alone, and named neither.

**Cause.** No survey asked a removed node.

**Fix.** `Surveyor` asks the removed nodes in the record of a shard without a leader, which only a restored directory can have. One with an open replica counts in the election. The risk names one that does not answer.

**Cost.** While such a shard has no leader, a survey can take one more timeout, and sends its token to the removed node's former address.

**Limit.** A shard that the removed node leads was still degraded after 35 s. Stopping that node and repeating the command kept the write and repaired the shard, so the risk text advises it.

**Tests.** `ForcedElectionTest.countsRunningRemovedNodeAndNamesStoppedOne`, and for the survey `reproductions/found/reuse/recover-ignores-running-removed-node`.
