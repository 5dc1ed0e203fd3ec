# A shard that had missed a deploy stored `INVALID_ARGUMENT` for a valid call

**Found** by a model's independent test of calls.

**How it showed.** A Java client sent an appended argument to a shard that was cut off from the directory. Retries got the error also after the shard had switched.

**Cause.** The shard stored every failure to decode arguments. But trailing bytes, a missing field or an unknown constant can be valid in another version.

**Fix.** `CallDecoder` stores no error for bytes that do not fit its schema. An HTTP front end has already checked such a call against its own version, so it answers
`UNAVAILABLE`. A constructor's refusal is still stored: it is the running version's decision. `deploy` also [waits for the shard](deploy-succeeds-before-shards-switch.md).

**Cost.** After a lost attempt, such an error has the outcome `UNKNOWN`, like `UNKNOWN_FUNCTION`.

**Test.** `RetryAfterDeployTest.storesNoErrorForArgumentOfLaterVersion`.
