# Early grants

## The problem
A paid order waited for two commits in sequence: the owner's loan record, and then the order. The owner can send the grant
first, provided that its next leader learns of every loan whose record was lost.

## The protocol
1. A borrower that gets 20,000 rows/s asks each owner for a **lending epoch**, every 100 ms. The request waits for the
   borrower's commit, so a borrower that could not answer a fence asks for nothing.
2. Once the epoch's row has committed, the owner grants at once, to that one term of the borrower. It still logs each loan.
   A grant waits as before if an uncommitted batch accessed one of its rows, ended a loan on one, or changed the ranges.
3. The borrower logs a **copy** of each such record, no later than the batch that uses the rows.
4. A leader that inherits an epoch sends a **fence** with the last ID that the epoch's term logged. The borrower replies with
   its copies above that ID. The leader logs them and deletes the epoch in one batch. Until then every lendable row counts
   as lent, and acquires and returns wait in memory.
5. The owner closes its epoch 300 ms after the last request, and in the last batch before a leadership transfer.

By rule 2, no row is in two lost loans, or in a lost loan and a committed one. So it is safe to restore a loan that the
borrower has long returned: the ordinary recall ends it, with the outbox's value or unchanged.

## Choices (the alternatives were reasoned, not built)
| Question | Chosen | Instead of |
|---|---|---|
| Where the keys of a lost loan come from | One row of copies per batch, for all owners | Keys in each outbox entry. They would also travel in every return, and a fence would have to search the open loans. |
| When a copy goes | When its owner acknowledges any later outbox row. After loans that changed nothing, an empty one is logged. | The owner's committed position in the frame header. A new leader's position passes the lost IDs before its fence is answered. |
| Unique loan IDs | An early grant's ID is at most 4,096 above the committed counter. A leader that inherits an epoch, or accepts a loss, skips that many. | The term in each ID. It needs up to 53 bits, and repeats after a restore. The limit also bounds a fence's reply to 8 MB. |
| Who decides what is hot | The borrower, from its total rate | The owner. In `churn` it lends the hot shard 25,000 rows/s with 8 shards, but 700 with 300, which is less than background traffic on 8. |
| Which rows are uncommitted | Every row that a function accesses, in the check for a loan that no access can skip | Hooks in the write paths. They would spare rows that were only read, but a forgotten one loses money. |
| A borrower that never returns | `recover` founds it empty, and it answers with no loans. If the directory has lost it too, the owner's recovery ends the fence. | Closing its epochs from the controller, which never deletes a shard that has served |

## The gain
`hotshard bench churn --duration 10` on 8 nodes of one 32-core machine, alternating. Paid p50/p99 in ms:

| | Run 1, on new nodes | Run 2 | Run 3 |
|---|---|---|---|
| 2d3f52d | 6.9/47.9 | 6.6/13.8 | 5.8/11.7 |
| d776aec, which adds only early grants | 4.4/12.2 | 3.6/7.6 | 4.9/11.6 |

On 8 real two-core servers at b4dad1e, with 70,000 attempts/s and early grants switched every 3 s, **the p99 did not gain**.
The median of the seconds' paid p99 was 162 ms with them and 131 without on one leader, and 135 and 120 on another. Both
leaders were near saturation, at 1.3 to 1.4 cores. With the cheaper executor of 2be5a87 and the full rate, it was 65 ms with
them and 77 without (one leader, 24 s each).

With a wallet shard's leader killed under `churn` on one machine, no paid order took more than 70 ms; with it paused, 289 ms
(one run each).

## Off by default
A power loss that destroyed one hot replica made every wallet unavailable until `recover`, because all owners awaited fences. So early grants were to stay on
only if they gained over 15% in the paid p99 or in capacity on real servers. They did not.

`churn` at 80,000 attempts/s on two-core servers with 42 shards (be72cad2). Each run had another leader, which was killed after 20 s. Latencies are in ms.

| Early grants | Paid p50/p99 of three runs | A typical second's p99 before the kill | A wallet server's cores; packets/s |
|---|---|---|---|
| On | 60/133; 62/122; 76/281 | 105; 106; 135 | 0.76; 3,650 |
| Off | 68/762, with a slow successor; 48/111; 59/133 | 104; 92; 100 | 0.81; 4,100 |

With the [loan cycle](loan-cycle.md), a grant must only be back before the next cycle, and a commit usually fits into that time. Capacity was not compared there.
In the simulator, three hot shards on shared relays had 44/83 with early grants and 52/94 without.

One 32-core machine shows no gain in the p99 either (d587917f, 8 nodes, 25 s of warm-up, alternating, all audited):

| Paid p50/p99 | On | Off |
|---|---|---|
| `churn` for 8 s | 12.2/128; 7.7/24.7; 12.0/29.4 | 12.7/32.8; 9.7/26.8; 9.5/27.7 |
| `sales` at 300,000/s for 4 s | 18.3/127; 6.3/18.8; 7.9/35.8 | 8.8/25.5; 9.6/53.3; 8.1/22.5 |

The first and third runs with them, and the first without, lost 4 to 8 s of CPU time to the host. In the one quiet pair, they gained 2 ms of `churn`'s median and of its p99.

The mechanism stays behind `hotBorrowerRowsPerSecond`. Released data can hold open epochs, so the fences and the copies, which are most of it, are needed to open that data.

## Commits for loans alone
With 2,000 background calls/s, each acquire and return still started a commit on its owner. A batch for which no call
waits now stays open for up to 10 ms, unless a checkpoint is in progress, which advances only between batches.

| 8 shards, alternating runs of 4 s | Batches/s of all shards | Paid p99 | Background p50 |
|---|---|---|---|
| 19cacb0 | 8,011; 7,951; 7,977 | 7.3; 6.8; 7.6 | 1.4; 1.4; 1.5 |
| 1be5b05 (its third run was cut short) | 3,260; 3,204 | 6.3; 6.3 | 1.0; 0.9 |

In earlier runs of 7 s, the paid p99 was 5.1 and 6.7 before and 6.0 after, so that gain is within the noise.

## CPU time
The copies added about 25 B to the hot shard's log per call (computed from the encoding), and both shards encoded the same keys twice. Keys now omit a
repeated partition, store differences, and are encoded once. The owner's uncommitted rows, at first a hash set per batch and
9% of its time, became one table that a commit does not touch. `scripts/benchmark-executor churn`, alternating:

| | Leader, ns | Owners, ns | Leader's log | Owners' log |
|---|---|---|---|---|
| 61a0ed3 | 1,619; 1,533; 1,599 | 810; 731; 776 | 96 B | 51 B |
| With these changes | 1,579; 1,489; 1,596 | 708; 659; 682 | 84 B | 39 B |

The parts were not timed separately, and the new table still takes 11% of the owners' profile in `remote`, so it may have
gained nothing. In that profile, loans and links are 17% of the leader's 1.2 us. With 200 owners, most loans have one call, and
writing and deleting their outbox rows costs the leader 0.34 us per call. One outbox row per batch for all owners, as
for the copies, was [built later](../measurements/owner-fanout.md), and now holds the copies too.

## Tests
A record can be lost only for a few milliseconds. Even with a fault that blocks a leader's
replication at a random time, 400 seeds restored only 63 loans. `LOST_LOAN_RECORDS` starts at an early grant, which gave 331.

Three scenarios at first passed with their defect planted. In one, a range's activation raised the ID counter beyond the
reserved IDs, so the grant waited for the wrong reason.
