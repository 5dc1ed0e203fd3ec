# A scan after many writes quarantined its function

**Found by** independent testing of the function API, by a model.

**Symptom.** On a cold leader, a call wrote 65,000 rows and scanned ten. In one of five clusters, its function was then quarantined.

**Cause** (read in the code). A scan sorts the call's writes, and counted no step meanwhile. That looked like a JDK call that cannot be interrupted.

**Fix.** Every 64 comparisons count as a step, like [a scanned row](scan-ignores-limits.md). A step for each would lower the CPU limit of such a call.

**Test.** `StoredFailureTest.checksLimitsWhileScanSortsWrites`.
