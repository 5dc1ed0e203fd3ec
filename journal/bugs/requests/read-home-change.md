# A deploy that changed a read's home made Java clients time out

**Found** by independent testing of the core, by a model. a1e7bf5d has it too.

**How it showed.** After such a deploy, 8 of 12 reads of an unchanged client ended with `UNAVAILABLE` at their timeout.

**Cause.** The shard redirected the read to its new home, while the client kept routing by its own. `deploy` compared only writes.

**Fix.** `deploy` compares reads too. A shard refuses a read with another home at once, as it does a write.

**Cost.** Changing a read's home needs a new function name.

**Test.** `RetryAcrossVersionsTest.refusesAnotherHomeForARead`.
