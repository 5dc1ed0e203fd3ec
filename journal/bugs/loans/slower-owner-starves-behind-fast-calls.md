# A call with a slower owner timed out beside calls with a fast one

**Found by** independent testing of [the shared lead](../clocks-and-ids/planned-time-holds-partition-lock.md), by a model.

**Symptom.** Calls computed a key from the time and a busy row. Those whose loans took 41 ms timed out in up to 2 of 7 cases, if six other clients
made such calls with a fast owner.

**Cause.** A call with a planned time ignored the partition lock until it was known to depend on rows. The lock kept the row stable for new fast
calls too, so they committed at their first planned time, and changed the holder's key. After eight changes the holder
began its [backoff](call-id-key-never-commits.md). The fast holders also lowered the shared lead, so the slower one missed more planned times.

**Fix.** A call with a planned time waits for the lock once, and ignores it only afterwards. A holder whose loan was late keeps 1.5 times that wait as its least lead.

**Failed attempt.** The least lead, together with not counting key changes after a missed planned time, left the backoffs in the simulator.

**Cost.** A call whose key depends only on the time can wait once for a holder of its partition, and then needs another loan.

**Test.** `SlowOwnerRowKeyTest`. Without the fix, calls take up to 5.4 s of simulated time, and with it up to 0.4 s.
