# The retry of an applied request was refused on some nodes

**Found by** independent testing of backups and of time, by a model.

**Symptom.** After a deploy with a stricter constructor, a node answered a retry with `INVALID_ARGUMENT`. It had started
with a fast clock, or the cluster file of a `restore` had omitted it. In the second case the outcome was `NOT_APPLIED`.

**Cause.** Each node kept its own list of earlier versions, and expired it by its own clock. `restore` announced the
backup's versions only to the file's nodes, and ignored failures.

**Fix.** The list is part of the deployment, which the directory gives to every node and which `restore` waits for. Only
the shards' time bounds or expires an entry; see [journal/bugs/requests/retry-after-home-change.md](../requests/retry-after-home-change.md). If a needed jar
cannot be loaded, the call fails with a retryable error and `UNKNOWN`, and does not execute.

**Cost.** One more change of the deployment after each deploy, and one when versions expire. A deploy that collides with
such a change repeats its step.

**Tests.** `RetryAcrossVersionsTest.returnsFirstResultWhateverOneNodesClockRecorded`,
`BackupCommandTest.restoresEarlierVersionToNodesThatClusterFileOmits`.
