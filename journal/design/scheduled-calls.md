# Scheduled calls that fail

**Problem.** A scheduled call that threw was moved to a table of failures and never ran again. A hold that expired
during a defective deploy stayed held for ever.

| Option | Verdict |
|---|---|
| Rewrite the row with a later time | The key is the `ScheduledCall` that rows store, so `cancel` would miss it. Each failure would also be logged. |
| A second table of calls to retry | `cancel`, range moves and their cleanup would all need to know it. |
| Keep the row, with a timer per call in the leader's memory | About 100 bytes of heap per call, without a bound. One defect can fail every hold of an on-sale. |
| **Keep the row, and reread the passed rows with one backoff per shard** | Chosen. No new stored state and no memory per call. |

A pass starts 1 s after a failure, and the delay doubles to 60 s. A deploy, a new leader and a range move each start one
at once. First attempts precede retries, and both are paced. A new failure shortens the backoff again, to a millisecond for
each failing call and at least 1 s.

Calls that b3c411d recorded as failed are not revived: its manual said that they are not retried, so operators may have
compensated for them.
