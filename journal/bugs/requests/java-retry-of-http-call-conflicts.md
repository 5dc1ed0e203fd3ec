# A Java retry of an HTTP call got a conflict

**Found by** independent testing of the fixes to retries, by a model.

**Symptom.** A request succeeded over HTTP, under a constructor that normalizes its arguments. A Java client without that constructor
retried it and got `REQUEST_ID_CONFLICT`, while the constructor was quarantined, after its rollback, or if it had changed the home partition. No data changed.

**Cause.** A shard compares a retry as it was sent, and as the running constructor builds it. It took a failure of that constructor for a difference.

**Fix.** After a transient failure, the retry gets that failure, which is not stored.

**Still open.** After a rollback, the shard would have to compare through the retained constructors, as the HTTP front end does,
and a lookup in another home would have to carry the constructed arguments. Neither was attempted.
The stored fingerprint is equal whether the first request had the raw or the normalized arguments. In the second case the conflict is correct, and the
comparison would [report success for a request that never ran](retry-conflicts-between-clients.md). Telling the two apart needs a second stored fingerprint.

**Tests.** `RetryAcrossVersionsTest.reportsNoConflictWhileTheNormalizingConstructorIsQuarantined`.
`returnsHttpResultToJavaRetryAfterRollbackOfNormalizingConstructor` and `returnsHttpResultToJavaRetryIfTheConstructorNormalizesTheHome` are expected to fail.
