# The retry of a request at the size limit got TOO_LARGE after a deploy

**Found by** independent testing of the clients, by a model.

**Symptom.** An HTTP write with exactly 256 KiB of arguments succeeded. After a deploy had appended an optional argument, its retry was refused.

**Cause.** The new version encodes the absent argument as one more byte. Fingerprints ignore that byte, but the size check did not.

**Fix.** Arguments above the limit are sent without their trailing nulls, which a shard restores. HTTP and Java clients share that code.
Omitting all trailing zeros was rejected, because they can belong to a value.

**Test.** `RetryAcrossVersionsTest.returnsResultOfLargestRequestAfterArgumentsAreAppended`.
