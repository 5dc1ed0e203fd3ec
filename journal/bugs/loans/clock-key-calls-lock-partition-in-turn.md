# Calls with a key from the system clock locked their partition in turn

**Found by:** the project's own simulator test.

**Symptom.** Ten such calls a second cut a partition's local writes from 653 to 114 in 10 s.

**Cause.** The backoff after a useless lock belonged to one call, so each new call took the lock again.

**Fix.** The calls of one function and home partition share the backoff (`LockBackoffs`): 1 s, and then 4 s.

**Cost.** During it, the function's other calls in that partition get no lock either.

**Test.** `SystemClockKeyTest.servesHomePartitionBesideStreamOfCallsThatCannotCommit`.
