# An ended quarantine applied again after the next deploy

**Found by** independent testing of the fixes to retries, by a model.

**Symptom.** A deploy of the same jar ended the quarantine of its constructor. After the deploy of another jar, the calls that needed the
first one's constructor got `OVERLOADED`, and `status` named no quarantine.

**Cause.** A quarantine covers its jar up to the version that was running. A retained jar was loaded as version 0.

**Fix.** `VersionCache` loads it as the last version with which the node's stored deployments name it. A node that has missed that
deploy still uses a lower version.

**Cost.** A starting node reads its stored deployments, as it already does once a minute.

**Test.** `RetryAcrossVersionsTest.appliesNoQuarantineThatADeployOfTheSameJarHasEnded`.
