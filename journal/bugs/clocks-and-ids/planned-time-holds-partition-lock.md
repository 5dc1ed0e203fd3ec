# Calls with a key from the time and a busy row held the partition lock too long

**Found by** independent testing of [the fix for changing keys](../loans/changing-row-keys.md), by a model.

**Symptom.** Of 300 such concurrent calls, 95 to 115 timed out, and the partition's local calls fell from 1,200/s to about 250.

**Cause.** Each holder waited up to 64 ms for its planned time, however fast its loan was. The queued calls kept planning times too,
so a new holder first waited for a plan that its predecessor's commit had made useless.

**Fix.** A queued call waits for its turn without a plan. The holders share one lead, which falls by an eighth with each plan,
and becomes 1.5 times the wait of a loan that was late. It stays between 8 and 64 ms.

**Limit.** Such calls still commit one at a time, at about one per loan, as each one's key depends on its predecessor.

**Test.** `ChangingRowKeyTest.commitsManyConcurrentCallsIfKeyDependsOnTimeAndRow`.
