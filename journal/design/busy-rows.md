# A few busy rows on different shards

## The problem
Transfers among a handful of wallets took seconds while no thread was busy. `BusyRowsTest` reproduced it on simulated time:
8 shards, and 5,000 transfers/s among wallets that also buy and refund 1,000 orders/s. An uncontended purchase takes 2 ms
there. All figures are the transfers' p99 in ms, for 4, 8, 16 and 32 wallets, from one seed.

A loan already served all of a shard's waiting calls. The fault was the key order: a call held its lower row while it
queued for the higher one, so each row's queue included the queues of all rows above it. After 50 ms the call started over.

A row's visit to a shard costs two commits. The least possible cycle is one visit per shard, with all rows together.

## Options
| Option | Result |
|---|---|
| Move contended partitions to one shard | Not built: it takes seconds, and purchases on other shards still borrow the wallets |
| Execute the call where its rows are | Not built: its result must commit with its home partition |
| Keep the key order, with one loan for all of an owner's rows | Estimated at 20 or more visits per cycle |
| **Request all rows at once, and order calls by timestamp** | Chosen |

This is wound-wait (Rosenkrantz, Stearns and Lewis, 1978), except that nothing aborts: a parked call has no effects, so it
yields a row and keeps its claim. The owner tells the borrower of the oldest waiter. If that message is lost, the hold
timeout ends the cycle. Timestamps are a hybrid logical clock, so a shard with a slow clock cannot stay the oldest.

| | Normal speed | Disk, network and batches 2x slower |
|---|---|---|
| Key order | 1,039; 1,439; 911; 64 | |
| A timestamp per call | 38; 29; 30; 11 | 47; 66; 75; 61 |
| Shared timestamps | 19; 22; 20; 12 | 37; 45; 43; 37 |
| + the owner closes its batch early for a waiter | | 29; 31; 31; 21 |
| + instead, the borrower does so for a contended return | | 31; 36; 35; 27 |
| + both | | 25; 29; 27; 21 |
| + that return is sent at once (the product) | | 22; 27; 26; 19 |

With a timestamp per call, shard A is the oldest on one row and B on the next, and rows move for a few calls at a time.
So a shard's calls share a timestamp, which gives all queues the same order. They share it for 3/4 of the longest recent
wait: if one stayed open while it is served, its shard would keep taking the rows back. 1/2 and 9/10 were 5 to 30% worse.
Smoothing that wait made no difference. At 4x slower, a cap of 100 ms instead of 40 lowered 130 to 236 ms to 105 to 127.

`transferFunds` returned early when the sender was elsewhere, and so found its second wallet one visit later. Naming it with
`prefetch` gained 10 to 20%.

At normal speed and before the early batches, a house wallet in 15,000 sales/s went from 12 to 6 ms with one event and
from 51 to 21 with eight. A wallet that 12 shards need was never slow in the simulator (30 ms, then 27), since it is one row.
At 2x slower, early batches lowered it from 64 to 30. Other fans stayed below 4 ms at normal speed.

## Real processes
`hotshard bench transfers` with 2,000 background calls/s, on four nodes that shared 4 cores with the generator. Each build ran
four times in a row, for 10 s, and every audit passed. The machine was short of CPU: the background's own p99 was 26 to
34 ms, and about 100 in the cold run.

| Wallets | 16, cold | 4 | 32 | 16 |
|---|---|---|---|---|
| b3c411d, p50/p99 in ms | 5,702/17,564 | 553/3,850 | 1,360/11,141 | 2,671/10,420 |
| 3942a81 | 67/930 | 16/102 | 21/106 | 23/91 |

On 8 nodes of a 32-core machine, at 9f4b586, with 20,000 background calls/s, 200,000 fans and alternating runs of 6 s, every
audit passed too:

| Wallets | Transfers' p99 in ms | Other fans' p99 |
|---|---|---|
| 4 | 7.1; 7.6; 7.1 | 3.9; 4.1; 4.0 |
| 32 (the third run on new nodes) | 4.9; 5.0; 6.2 | 4.4; 4.1; 4.2 |
| All 200,000, so without contention | 4.3 | 4.2 |

## A wrong turn
The first results were only ten times better than the key order, and tuning changed nothing. Raising the hold timeout to 1 s
raised the latencies to multiples of 1 s: the owner named the wrong row in its message, and the timeout had been ending real
deadlocks. `DeadlockScenarioTest` therefore ends before that timeout.

## What remains
- Beyond a cycle of 50 ms the hold timeout fires although every shard is up. At 4x slower, 200 ms instead would gain 10 to 25%,
  and would hold rows longer when a shard is down.
- A visit could cost one commit if a borrower passed the row directly to the next. Early grants do not help, since a row
  that was just returned waits for that commit.
