# Scheduled calls that fail or wait

**Problem.** A scheduled call that threw was moved to a table of failures and never ran again. A hold that expired
during a defective deploy stayed held for ever.

| Option | Verdict |
|---|---|
| Rewrite the row with a later time | The key is the `ScheduledCall` that rows store, so `cancel` would miss it. Each failure would also be logged. |
| A second table of calls to retry | `cancel`, range moves and their cleanup would all need to know it. |
| Keep the row, with a timer per call in the leader's memory | About 100 bytes of heap per call, without a bound. One defect can fail every hold of an on-sale. |
| **Keep the row, and reread the passed rows with one backoff per shard** | Chosen. No new stored state and no memory per call. |

A pass starts 1 s after a failure, and the delay doubles to 60 s. A deploy, a new leader and a range move each start one
at once. A pass is paced like the backlog of one partition. A new failure shortens the backoff again, to a millisecond for
each failing call and at least 1 s.

Calls that b3c411d recorded as failed are not revived: its manual said that they are not retried, so operators may have
compensated for them.

## Backlogs

One cursor reads each row when it is due, whatever the pace. A call that a client has scheduled takes a reserved permit and
starts. Any other call joins the queue of its partition, which is only a key range: no memory is kept per call. The queues share
the pace by deficit round robin, and each call executes when it is selected, so its cost is known before the next one starts.

- A queue skips the rows of the others, so at most 256 partitions have their own. Further ones share a queue.
- Parked calls can leave a debt of many seconds. A queue's first four calls therefore have a second pacer, with half the share.
- A partition's calls start in time order. The exception is a client's call, which overtakes a backlog that other scheduled calls
  have created. It never overtakes a call that a client may have scheduled, nor any call on a full disk.
- A call that meets the partition lock suspends its queue. All calls that are due at the release then ignore the lock, or one call
  would run for each holder. Calls of the shared queue never suspend it.
- Parked calls have a share of 16 MiB for each set of awaited shards, limited by the bytes that are still free. A call above it is left to
  a retry pass, which also starts when half of that share has drained.
