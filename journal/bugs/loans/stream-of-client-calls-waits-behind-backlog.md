# A stream of clients' scheduled calls waited behind a backlog

**Found by:** a model's independent test of scheduled calls.

**Symptom.** Reminders that were due every 10 ms waited over 5 s for 15,000 other calls of their partition.

**Cause.** A queue counted as a backlog only once its first call was 20 ms old. A client's call that was due sooner joined it, and no later call overtakes a client's call.

**Fix.** A queue with 256 calls is a backlog at once. **Still open:** a client's call joins a smaller queue of slow calls in those 20 ms, or any queue if it meets the partition lock. The later ones then wait too.

**Cost.** A client's call can overtake such a backlog in its first 20 ms too.

**Test.** `ScheduledCallFairnessTest.startsStreamOfClientCallsOnTimeBesideLargeBacklog`. `startsStreamOfClientCallsOnTimeBesideFewSlowCalls` is expected to fail.
