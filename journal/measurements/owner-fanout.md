# The cost of many owners

## Problem

With wallets on 300 shards instead of 8, a `churn` call cost the hot leader 1.9 times as much. A loan then serves only one or
two calls, so whatever is done per owner is done almost per call. The goal was a cost that barely depends on the number of
owners. **That was missed**: the excess fell by 36%.

The mix `fanout` of `scripts/benchmark-executor` measures this case. One profile of its 3,570 ns, under load:

| Per-owner work | ns per call |
|---|---|
| Inserting and deleting an outbox row, and its key in a set | 300 |
| Handling the grant, with its copy | 210 |
| Writing to the owner's return buffer and held messages | 160 |
| Encoding, flushing and decoding frames | about 500 |
| The dependency row | 30 |

Most samples were on the first access to an owner's object: a batch allocates enough to evict them all.

## Changes

| Build | Leader, ns | Follower, ns | Log, bytes |
|---|---|---|---|
| Before | 4,220 | 684 | 107 |
| One outbox row per batch, with the copies of early grants (83defa5) | 3,897 | 430 | 98 |
| Also one return buffer, one table of acquires, and one buffer of held messages per batch (514094c) | 3,650 | 443 | 100 |

That is one alternating run. Two later changes were not timed by themselves: frames are applied and flushed in prefetched
groups (3cc7ab8), and a batch logs its changed dependencies in one row (934de3f). In profiles, the first moved most of the
time from the handlers to the prefetching pass, so its gain is small at best.

**The batch's row as the outbox.** Using the log entry itself was only reasoned about: an unavailable owner would pin the log,
and checkpoints, catch-up and backups would each need the entries. One row per batch costs a bulk copy and needs no such code.

- A row lives until its last owner acknowledges, so a new leader repeats some acknowledged returns. Owners already ignored those.
- Links deliver in order, so acknowledgements became cumulative. A copy is always followed by its rows' return, which
  replaced the timer that requested acknowledgements for unchanged loans.
- A loan's rows can now come back in several returns of one frame. The owner rewrites its record once per batch.
- The first version made each owner read every row that it shared when a leader took over, and scan all acquires for its
  recalls. No test showed that; by estimate it would have added 60 ms or more to a failover with 300 owners (fixed in f9062b2).

## Result

Leader's ns per call with a million fans, in one alternating run. It includes the other changes of [call-path.md](../design/call-path.md).

| | 8 shards | 300 shards | Excess |
|---|---|---|---|
| 16a1849 | 1,837 | 3,518 | 1,681 |
| f9062b2 | 1,514 | 2,597 | 1,083 |
| f9062b2, with a disk latency of 6 ms instead of 1 | 1,543 | 2,049 | 506 |

Slower commits mean longer batches, and so more calls per frame.

## What remains

Each owner still costs a frame in each direction per flush, with its sequence numbers, history position and acquire. Removing
that needs fewer flushes, which costs latency, or relays that split one acquire among owners and terminate their links.
The latter was not built.
