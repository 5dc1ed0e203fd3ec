# A stream of calls with a random key kept the partition lock held

**Found by** independent testing of [the fixes for changing keys](changing-row-keys.md), by a model.

**Symptom.** Two calls per second wrote a remote row with a random key, and timed out as expected. Their home partition's local writes
fell from 5,089 to 512 in 10 s. a1e7bf5d, which has no such lock, lost none.

**Cause.** The [backoff](call-id-key-never-commits.md) belongs to one call. Each new call took the lock for eight loans, three times before its timeout.

**Fix** (`StarvingCalls.hasNondeterministicKey`). If a call's keys differ at the predicted time, it executes at that time once more before it
requests the lock. If this execution misses a row that the other did not access, the call releases the lock instead.

- Only missing rows count, so a random key for a local row does not keep the lock from a call that needs it.
- The result is not stored. A key that is random among a few values, and also depends on a busy row, still gets the lock in some attempts.

**Cost.** One more discarded execution for each lock request of a call whose keys seem to depend on the time.

**Still open.** A key from `System.currentTimeMillis()` or other external state can be equal in consecutive executions, and then looks like one from
a row that scheduled calls change. Only the backoff limits such calls, so a stream of them can still keep the lock held. In
`SystemClockKeyTest.servesHomePartitionBesideStreamOfCalls`, which is expected to fail, ten such calls a second reduce the local calls from 574
to 86. No fix was attempted. A backoff shared between calls was rejected, because it would keep the lock from correct calls too.

**Tests.** `UnstableRowKeyTest.servesHomePartitionBesideStreamOfCallsThatCannotCommit` committed 96 of 1,421 local calls without the fix.
`commitsBesideLocalCallsIfOnlyHomeKeyIsNondeterministic` checks that the fix leaves the lock to a call that needs it.
