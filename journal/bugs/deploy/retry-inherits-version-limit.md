# A Java client's retry got the refusal of an HTTP attempt

**Found by** independent testing of the core, by a model: four times in a history of 32 minutes. It was never released.

**Symptom.** An HTTP attempt waited for a row, a Java client repeated its request ID, and a deploy followed. The Java call failed with
`UNKNOWN_FUNCTION`, which is final. Nothing was applied.

**Cause.** An HTTP attempt names the newest version that may execute it. A retry is attached to the waiting attempt, and after a deploy was
decoded again with that attempt's limit.

**Fix.** The waiting call takes the higher limit. A valid retry is no longer attached to an invalid attempt that waits for a lookup, and gets
`OVERLOADED`; that second case has no test of its own.

**Test.** `AttachedRetryVersionTest`.
