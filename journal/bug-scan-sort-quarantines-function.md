# A scan after many writes quarantined its function

**Found by** independent testing of the function API, by a model.

**Symptom.** On a cold leader, a call wrote 65,000 rows and scanned ten. In one of five clusters, its function was then quarantined.

**Cause** (read in the code). A scan sorts the call's writes, and counted no step meanwhile. That looked like a JDK call that cannot be interrupted.

**Fix.** Each examined write and each comparison is a step, like [each scanned row](bug-scan-ignores-limits.md).

**Test.** `StoredFailureTest.checksLimitsWhileScanSortsWrites`.
