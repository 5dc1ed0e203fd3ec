# Moving a hash range

## Problem
Splitting, balancing and isolating all move a range of partitions to another shard, with its request results and
scheduled calls, while pausing it for under 100 ms and surviving a crash at any step.

## Options (reasoned; only the chosen one was built)
- **Fork in place, then move the replicas**, as range-partitioned stores usually do. Every replica would have to split
  its memory and its result files at one log index without a pause, and merging back needs a second mechanism.
- **Send a checkpoint.** Checkpoints cover a whole shard, and the destination may already hold other ranges.
- **Chosen: stream through both logs.** The source sends a scan of the range, and every change to it, as one ordered
  stream in the batch format. The destination executes the chunks as ordinary batches. Split, merge, isolate and its
  reverse are then one operation, and replication knows nothing of them. The cost is that moved data passes through the
  destination's log, and its deletion through the source's.

## Lent rows are drained, not moved
The starting design moved a loan with its row, which needs returns to be forwarded and loan IDs to outlive their owner.
A loan lasts a few milliseconds, so the range instead stops granting and waits for them. If a borrower is down, the
range resumes after 60 ms and tries again later. The price: a range cannot move while a shard that holds one of its
rows is unavailable.

## Holes found while writing it
- A parked call skips the result lookup when it runs again, because retries attach to it. If its partition moves away
  and back meanwhile, a retry can have run elsewhere. Any call that waited across a change of ownership now starts over.
- A delayed `Begin` and `Activate` of a finished move would make the destination own the range a second time. It keeps
  each source's last move ID.
- Scheduled calls of two shards could have the same key. A call ID now ends in its shard's ID.
- If the directory went down between the handoff and its publication, nobody could find the range. Redirects carry the
  range and its new shard, and clients and borrowers patch their own routes.

The first 3,400 simulated seeds with random moves, in which the directory was never told, found nothing more; 3,000 of
them completed 606 handoffs.

## Results multiplied
The simulator checks answers, not sizes, so it missed this one; the check on real machines found it. A source keeps a
moved range's results until they expire, and sent every copy that it had. After 20 moves of one partition there and back,
its two shards had up to 1,900 result files against 30 elsewhere. Deduplicating at the destination would need a disk read
per result. Instead each result begins with the epoch of its range's arrival, and a move sends only the current epoch.

## The pause
The source logs the time from its last freeze to the destination's confirmation. That is four commits, after the loans
in flight have ended, which takes two more. Sending the last chunks before they commit would save one. It was not built,
because the destination would keep the results of requests that the source then undoes.

Six local nodes of 3 cores, `churn` with 20,000 background calls/s, and `isolate`, its reverse and `add-node` during the
sale. All audits passed. In the first two runs the hypervisor withheld up to 25% and 11% of the machine, and the
generator lagged, so only the third is a valid benchmark.

| Run | Paid p50 | Moves | Pauses, ms | Longest gap between paid orders |
|---|---|---|---|---|
| 20,000 attempts/s, 881c23e | 86 ms | The hot event | 35, 18, 18, 6 | 72 ms |
| 15,000 attempts/s, 260d843, two added nodes warming up on the same cores | 23 ms | The hot event | 45, 21, 23, 41 | 141 ms, with a send lag of up to 94 ms |
| | | Wallet ranges | 64, 79, 85, 99, **103** | |
| 15,000 attempts/s, da64024, one node added before the sale on cores of its own | 13 ms | The hot event | 38, 30 | 41 ms |
| | | Wallet ranges | 58, 41, 29 | |

By that count, the limit of 100 ms holds while a commit takes less than about 15 ms. In simulated time, with frames and disk tasks of
0.2 ms, the slowest call of a move takes 10 to 12 ms (`MovePauseTest`).

**A frozen range waited for itself.** Under `check run`, six of nine moves needed a second or third freeze. A call that held
one row of the range and asked for another was told to wait, and kept the first until its pin timeout of 50 ms. Such a
call now releases its rows, which lowered the simulated maximum from 75 to 12 ms.

While a borrower is down, each attempt pauses the range in vain, for 60 ms at first and 240 ms at the eighth.
