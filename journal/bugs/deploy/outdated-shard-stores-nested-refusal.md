# A shard that had missed a deploy stored a nested constructor's refusal of a valid call

**Found** by a model's independent test of deploys. 0.4.0 has it too.

**How it showed.** A later version appended `phone` to a nested record, and accepted it instead of `email`. A shard with the earlier version
answered `INVALID_ARGUMENT`, and repeated that after it had switched.

**Cause.** The [first fix](outdated-shard-stores-invalid-argument.md) relied on the codec to find the bytes of a later version. But nested constructors run
before the codec reaches those bytes.

**Fix.** When decoding fails in a constructor, `CallDecoder` checks the bytes against the running schema, without application code. It stores no error
for trailing bytes, a missing field or an unknown constant.

**Cost.** A second pass over the arguments of a refused call.

**Test.** `RetryAfterDeployTest.storesRefusalOfNestedConstructorOnlyIfArgumentsFitSchema`.
