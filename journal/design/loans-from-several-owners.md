# Optimistic loans from several owners

## Problem
`full-order` borrows four rows of a fan and two barcodes, from up to three shards. In `scripts/benchmark-executor` it cost the leader
four to eight times a wallet-only order. Only a call with a single remote owner could use an [optimistic group](group-loans.md) or a
predicted acquire. Any other executed twice and tracked every row. In its profile, claiming the rows took 20%, accepting them 9%,
finding them 9% and releasing them 9%. The one return buffer was also flushed at each change of owner, so a call sent three returns.

## Design (81d9f157)
- A call has a **share** in one optimistic group for each owner, and is woken by the last answer. Predictions cover all its keys.
- Its own shard's rows are not claimed. If one has been lent meanwhile, the execution misses it, and the call continues with claims.
- Returns collect in 32 buffers, selected by the owner's shard ID.

No deadlock can form: an optimistic acquire waits for no row, so the wait for the other answers is outside every cycle. An owner can be
unavailable, however, and its grant can wait for the memory that the other grants use. So `HeldGrants` returns the granted rows after a
timeout, or at the next timer tick if that memory is used up. The call then treats them as declined.

## Measurements
Three alternating runs on an idle machine, with 500,000 fans and 8 shards, against the parent. The candidate also has the
[shared link buffers](shared-link-buffers.md), which made no measurable difference with 8 shards (`remote`).

| Per order | Before | After |
|---|---|---|
| `full-order`, leader's ns | 7,885; 7,228; 8,839 | 3,018; 2,702; 3,007 |
| Leader's allocated bytes | 3,533 | 1,651 |
| Owners' ns | 7,844; 7,883; 7,858 | 5,682; 5,304; 5,441 |
| Bytes logged by the leader; the owners | 231; 209 | 210; 235 |
| `wallet-order`, leader's ns | 1,881; 1,797; 1,017 | 1,205; 1,330; 1,994 |
| `remote`, leader's ns | 1,418; 1,371; 1,617 | 1,334; 1,325; 1,355 |

## What failed, and wrong guesses
- **Always optimistic.** It passed 600 seeds, but a declined call pays a round trip before its timestamp counts. Six scenario tests
  that order contended calls also failed, because their first acquires had no timestamps. `ContentionEstimate` now permits it only while under a
  quarter of the calls meet a busy row. A new leader starts without it, so those tests are unchanged.
- **One hold timeout of 50 ms**, as for claimed rows. On four saturated cores an owner often took longer. The calls then borrowed
  their rows again with claims, and claims took as many samples as the function. An uncontended row now stays for 200 ms. That is below
  the longest timeout of a range's freeze. Its gain was not timed by itself.
- **A waiting call kept its answered groups**, and through them up to 63 finished calls each, uncharged. That was found by reading. At
  the timeout, the call now gets a copy of only its own keys.
- **`wallet-order` varied twofold.** A quarter of its samples were where a jar's guard reads or writes its `Thread` object, which the
  benchmark's other thread polled with `isAlive`. It polls a flag now. Earlier figures of jars in this benchmark, those above too, include that cost.

## What remains
The profile is flat. Loans are about 35% of a full order: requesting 9, opening the grants 7, returning 7, receiving 5 and prefetching 4.
The owners spend over a third of their time on cache misses in the row store.

At 51702d74, one run each on a busy machine gave the leader 2,650 ns for a full order and 780 for a wallet-only one, and the owners 4,930 and 440. No method
had more than 2% of the leader's samples by itself. A peak of 55% of the wallet-only order's therefore needs fewer steps per borrowed row, and not a faster step.
