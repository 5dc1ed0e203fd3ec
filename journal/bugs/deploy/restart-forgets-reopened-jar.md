# A retry executed twice after two restarts with a replaced jar

**Found by** independent testing of the fixes to retries, by a model.

**Symptom.** The nodes briefly ran an earlier `application.jar` again, and then started twice with the newer one. Retries of the earlier
jar's requests executed again, in the new home partition.

**Cause.** Until the directory had reopened the earlier version, only memory recorded that it had run again.

**Fix.** A node stores such versions in `application/announced-versions` before its history names another jar, and deletes the file
once the deployment lists them as open.

**The same mistake in a deploy,** found by independent testing of that fix, by a model. A deploy that completed before the reopening made the nodes forget it.
A node now also records the jar that it runs, and `VersionCloser` reopens the recorded versions after a deploy too.

**Cost.** A node with a full disk refuses the announcement of a closed jar.

**Tests.** `RetainedVersionsTest`: `opensAClosedVersionThatTheNodeRanBeforeItsRestart`, `keepsAClosedVersionOpenIfADeployReplacesItBeforeItsReopening`
and `closesAnAnnouncedVersionAgainAfterADeploy`.
