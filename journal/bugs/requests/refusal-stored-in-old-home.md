# The retry of an applied request was reported as not applied

**Found by** independent testing of retries across versions, by a model. a1e7bf5d has it too.

**Symptom.** A deploy changed a home partition, and a request executed in the new one. While the running constructor was quarantined,
an old Java client retried it and got `FUNCTION_FAILED` with `NOT_APPLIED`. So did HTTP retries, also after the quarantine.

**Cause.** Without the constructor, the shard could not see that the client had selected the old home, and stored the refusal there.
Later lookups found that refusal first. A constructor that exceeded a limit had the same effect.

**Fix.** A shard does not store such a transient refusal, and gives it the outcome `UNKNOWN`.
`TransientFailures` classifies the failures for shards and front ends alike.

**Cost.** Java clients get `UNKNOWN` for these calls, as HTTP clients always do.

**Failed attempt.** The first fix applied only while another version was retained. Independent testing, by a model, then got the wrong answer
with a client of the next jar, before its deploy.

**Tests.** `RetryAcrossVersionsTest`: `storesNoRefusalInTheOldHomeWhileTheRunningConstructorFails` and `storesNoRefusalInTheHomeOfAJarThatIsYetToBeDeployed`.
