# A retry executed twice after two restarts with a replaced jar

**Found by** independent testing of the fixes to retries, by a model.

**Symptom.** The nodes briefly ran an earlier `application.jar` again, and then started twice with the newer one. Retries of the earlier
jar's requests executed again, in the new home partition.

**Cause.** Until the directory had reopened the earlier version, only memory recorded that it had run again.

**Fix.** A node stores such versions in `application/announced-versions` before its history names another jar, and deletes the file
once the deployment lists them as open.

**Test.** `RetainedVersionsTest.opensAClosedVersionThatTheNodeRanBeforeItsRestart`.
