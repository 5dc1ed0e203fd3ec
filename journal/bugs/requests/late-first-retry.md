# A scheduled call's first retry could take 60 s

**Found** by the authors' review of scheduled calls, by a model, and recorded only in the journal.

**How it showed.** Beside a call that kept failing, another one waited for up to 60 s, where the manual says 1 s.

**Cause.** A shard has one backoff for all its failing calls.

**Fix** (`RetrySchedule`). A call's first failure shortens the backoff to 1 s, or to a millisecond for each failing call if that is longer.

**Cost.** While new calls keep failing, the shard repeats up to 1,000 failing calls per second.

**Test.** `ScheduledCallRetryTest.retriesNewFailureSoonBesideOldOnes`.
