# Buffers that all links share

## Problem
With 300 shards, a frame carries the rows of one or two calls. In profiles of `fanout`, loans and links took about 47% of the leader at both
b781a51f and 843ca04e. Interval loans added 59 allocated bytes per call, and no stage that a profile shows. The largest single
items were cache misses in each link's own collections: a buffer, two lists, a `TreeMap` and a deque of outbox entries.

## Design (81d9f157)
| Before, for each link or owner | Now |
|---|---|
| A buffer for the open segment | Entries in one buffer, which a flush usually empties (`OpenSegments`) |
| A list of unacknowledged segments | Each segment refers to the next |
| A `TreeMap` of received segments | Two fields for the next segment, and a map only during a gap |
| A deque with an object for each outbox entry | Linked slots in shared arrays (`OutboxIndex`) |
| An entry in a hash table of acquires | The slot of the acquire's number |

A return is encoded without a copy, the record of an early grant without a `Loan`, and the buffers of held messages are reused. The wire
format is unchanged.

## Measurements
`fanout` with 500,000 fans and attempts, in three alternating runs on an idle machine. **The change in time is within the noise.**

| Per call | Parent | With the table's changes |
|---|---|---|
| Leader's ns | 3,211; 3,497; 4,327 | 3,107; 3,969; 3,411 |
| Leader's allocated bytes | 1,764 | 1,662 |

One paired run on a busy machine, with a lighter harness and the executor's other changes, gave 5,250 ns and 1,707 bytes at b781a51f,
against 4,874 ns and 1,529 bytes.

## The wrong guess: that the object graph was the cost
A microbenchmark had promised under 40 ns per loan. It ran with a warm cache, and `fanout` does not. Its 299 owners take about 5 ms for
each virtual millisecond, while the leader's thread waits. A pointer chase shows what that wait does on this shared host:

| Working set | ns per line, at once | After 0.5 ms | After 5 ms |
|---|---|---|---|
| 128 KiB | 5 | 5 | 28 |
| 512 KiB | 8 | 9 | 160 |
| 4 MiB | 159 | 159 | 160 |

So the leader starts each step with its code and data in main memory, and even the range map and the seat blocks miss. The stages that have
nothing to do with loans are 60% of `fanout`, so free loans would make it only 1.6 times as fast. On real servers, loans and links were 22% of the leader's
process with 300 shards at b781a51f, and again 22% with 120 shards at 63a52dd7, where other stages had changed too.

## Judged, and not built
All gains are estimates from the profiles.

| Idea | Gain | Why not |
|---|---|---|
| All of a link's fields in flat arrays | 6% of `fanout`, 2% on real servers | The prefetching passes already overlap those misses. Seven small classes would become offsets. |
| Queue the requests, and sort them by owner at the flush | 2 to 5% | The limits for each owner would lag. It is the best remaining step: requesting is a fifth of the loans' cost on real servers. |
| One buffer per relay, and forwarding without decoding | Under 1% of the leader, 3% of a relay | That is all that routing link frames took on 300 real servers. Sockets and wake-ups dominate a relay. |
| Relays terminate the owners' links | Up to a third of the executor | Relays would hold loan state, and each one's failure would need a recovery |
