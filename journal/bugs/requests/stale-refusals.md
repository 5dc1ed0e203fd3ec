# Old refusals by another cluster failed a Java client's later calls

**Found by** independent testing of the fix for outdated cluster files, by a model.

**Symptom.** Two entries of a file without `clusterId` led to another cluster. The client worked until its connections were reset
for 0.3 s. Then 50 of 3,239 calls failed with `UNAUTHENTICATED`, although the token was right.

**Cause.** `ConnectionPool` kept the seeds' refusals for good, and counted them against the current nodes at each disconnect.

**Fix.** A node that accepts the token clears all refusals. A refusal counts only from a current node, and while no node is ready.

**Test.** `RetryTest.forgetsRefusalsOnceNodeAcceptsToken`.
