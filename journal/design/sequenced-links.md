# Sequenced links between shard leaders

## Problem
Links lost, repeated and reordered messages, so seven timers repeated them: acquires, returns, recalls, fences, chunks,
activations and queries. A timer cannot tell a lost message from a slow receiver. A leader that stalled for 250 ms got
every waiting acquire and return again, and a recall for every loan, just when it was furthest behind.

## Design (61a0ed3)
The messages of one frame are a numbered segment. The header names both terms, the next expected segment, and a gap.

- **No frame only acknowledges.** A delayed acknowledgement, as in TCP, would add a fifth packet to each loan of a quiet
  link, and in a large cluster most links are quiet. But whenever a segment matters, one side has state that waits for it:
  an acquire, a loan or an outbox row. That side probes. An idle link keeps its last segment, and has no timer.
- **A timeout sends a probe, not data.** Every frame says how many segments were sent, so the probe and its answer show
  a gap in either direction. The receiver asks for exactly that gap, once, and buffers what came after it.
- **A return's acknowledgement waits up to 50 ms for the next frame**, so a loan takes three frames and not four.
- **The first contact needs no handshake.** Until a link has heard a leader, its frames name no term, and any leader
  accepts them. Such a frame can reach a later leader after the stream was rebuilt, so sequence numbers continue across a
  rebuild, and each frame names the lowest that is still valid. The first segment also goes out with a probe to the other
  replicas; before, a shard that was not led by its preferred replica cost the first loan 30 to 40 ms.
- **A full batch delays delivery** instead of dropping the frame, and a refused frame stays in the stream.

Recalls are now sent only after a change of term. Order also made the search of the outbox for recalled rows needless:
the return of a change always precedes the answer to a recall.

## What failed
- **Dropping a chunk that the destination has no space for.** The guess was that such a move should time out anyway. But a
  backlog of request results refuses writes for a few milliseconds too, and 17 of 900 seeds never finished a move. The
  destination now parks chunks, and a recovering one parks activations.
- **Five planted defects went undetected**, because their tests repeated or reordered frames that the link now filters.
  Those tests now use a change of leader, which is the only source of repeats left, or frames with new headers. The check
  of a grant's term has no such test; the link's check of terms replaces it.

## Measurements
The parent commit against 61a0ed3. `scripts/simulate crowd`, seed 1, 320 clients:

| Load | Leader's packets/s | Its frames/s | Paid orders/s |
|---|---|---|---|
| 1x | 15,899; 15,433 | 17,912; 17,400 | 5,894; 5,925 |
| 3x | 6,761; 6,279 | 9,048; 7,983 | 17,502; 16,963 |
| 10x | 3,514; 3,217 | 5,109; 4,474 | 19,275; 19,766 |
| 10x, half the CPU | 2,742; 2,987 | 4,281; 4,509 | 8,517; 8,718 |

So the gain is 3 to 8% of the packets, and the slowed leader had 9% more, for a reason that was not found. With seven
owners every link is busy, and its packets follow the batch interval. `ATTEMPTS=1500000 scripts/benchmark-executor remote`, alternating:

| | Leader, ns per call | Allocated | Owners, ns per call |
|---|---|---|---|
| Before | 1,384; 1,549; 1,607 | 1,258 B | 883; 962; 950 |
| After | 1,395; 1,589; 1,547 | 1,303 B | 891; 956; 1,015 |

**Links flush once per batch interval, less at most 1 ms**, instead of twice. On eight two-core servers under `churn`,
switched every 9 s, that took the leader from 5,500 to 4,750 packets/s, and the paid p99 from 98 to 84 ms with one leader
and from 387 to 268 ms with a slow one.

## What remains
- `Begin` is still repeated every 100 ms, because a busy destination ignores it. Claim reports stay outside the streams,
  since they must pass between shards whose histories conflict.
- With 200 owners and no relays, the links cost the leader about 0.5 us per call, mostly cache misses on the objects of
  each link. A retained segment is a copy, and the in-order path still uses the reordering map.
