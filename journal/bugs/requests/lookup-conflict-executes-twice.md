# An HTTP retry of a Java call executed twice after a deploy

**Found by** independent testing of the fixes to retries, by a model.

**Symptom.** A Java client of an old jar sent arguments that the deployed constructor normalized. The next version's constructor also
changed the home partition. An HTTP retry then executed again.

**Cause.** The lookup in the old home found the result, but with the fingerprint of the raw arguments. The front end took that conflict for absence.

**Fix.** After a conflict in another partition, the front end looks up the encodings of all retained versions. If none matches, it returns the conflict.

**Test.** `RetryAcrossVersionsTest.executesNoHttpRetryWhoseIdConflictsInTheOldHome`.
