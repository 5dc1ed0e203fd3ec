# Hot nodes in a tour

## Problem

On [the tour day](tour-day.md), eight hot leaders averaged 1.23 busy cores and shed calls from the first second. A single event's leader carries
more calls than most of them had. Latencies are paid p50/p99 in ms.

## What the counters showed

| Finding | Evidence |
|---|---|
| A leader's packets did not depend on its load | Every active leader on 300 servers had 8,000 to 10,500 packets/s from its first second, and 0.55 to 0.65 cores outside its process. The hottest had the fewest. Two packets for each of 17 relays and 60 cycles would be 2,040. |
| A relay's connection had up to four packets per cycle | On 60 servers, `ss` counted about 70 out, up to 100 in and 45 bare acknowledgements a second, for 60 batches. Linux acknowledges every second packet that no answer follows. |
| Ordinary servers sent a leader packets directly | Up to 94 a second each, with 44 acknowledgements. They were [popular shards with relays of their own](../design/busy-machines.md). That this explains the rest on 300 servers is inferred. |
| Four of 18 reserved nodes did all the work | Each led one shard and followed two, at 0.78 cores of its process. A handover to a faster CPU then put two leaders on one node. |
| The first seconds' shedding was not cold code | The hottest date opens with its full 216,000 calls/s. A warm leader in a local tour discarded 8 small compiled methods in 21 s. |
| Most of a leader's CPU time does not fall with its load | Its process took 0.6 to 0.8 cores at 55,000 calls/s, and 0.76 for one event at 205,000. |

## The roofline

A leader with 17 relays and 60 cycles needs 2,040 packets/s and about 500 for replication, or 0.14 cores at 55 us each. Its marginal cost is at most 3.7 us per call.
So 50,000 calls/s could take 0.33 cores, and take about 1.0. The gap is in the event loop, at 10 us per call, and its profile is flat: functions 19% of the process, the rest of the executor 24%,
links and loan timers 10%, and sockets 6%. In a local emulation at 30,000 calls/s, the loop took about 6 us per call in `churn` and 7.5 in a tour of six dates. So the low rate costs more than the tour's mix does.
The likely cause is that fewer calls share each cache miss before another tenant evicts the line. No hardware counters were read.

## Changes

| Change | Gain by itself | Method |
|---|---|---|
| [More shards, and a node for each leader](../design/many-sales.md#using-the-reserved-nodes) | Not separated. A fifth of the tour on 60 servers shed from second 17. A third on 100 servers shed nothing before its fault. | One real run each, with other changes between them |
| A relay sends grants only with the next calls, from an interval of 8 ms on (`Uplinks`) | 30% fewer packets from the relays, and 23% fewer acknowledgements, at the same latency. A single event had 4 and 15% fewer packets in all in two seeds, and a median 0 to 3 ms higher. | 150 simulated nodes with 8 hot shards, one seed, 2 s each |
| A leader runs its links' timers at the cycle's flush, so probes share its packets | Within the noise there | The same |
| Leaders that share relays all use an interval of 16 ms | Not timed. Real leaders had 58 to 114 batches/s without it, and simulated ones with fast disks about 200. | |
| A call keeps its uncontended rows for 200 ms instead of 50 | A one-second p99 of 196 instead of 266 | See below; [later reverted](tour-day.md#a-fifth-and-a-third-of-the-tour) |

**A busy wallet cost three round trips.** At real leaders, 2.4 to 5% of the refunds took over 131 ms, where the median was about 55. Half of the tour's fans have just tried another date.
A call whose wallet was lent got its other rows, and asked for the wallet again. That took longer than the hold timeout of 50 ms, so it gave those rows back, and borrowed them once more when the wallet had come.
The change gave that timeout only to a row that another shard needs, as for [several owners](../design/loans-from-several-owners.md). It was reverted, so the three round trips remain.

Eight local nodes with two hot shards, 9,000 attempts/s, a round trip of 4 ms and disk tasks of 10 ms switched the rule every 3 s. The eleven windows of each variant had 253 to 274 ms before, and 186 to 205 after.
In the preceding run the old rule had 202 to 227, so compare only within a run. Neither was audited.

## What failed

- **Fewer, longer slices.** The guess was that each wake-up refills the instruction cache. A pause of 0, 4 or 8 ms between slices gave 500, 230 or 150 slices a second, and 8.0, 7.9 and 8.1 us per call.
  One local leader switched every second, at 30,000 calls/s.
- **Aligning the leaders' cycles**, so that none waits at a relay's barrier. With perfect clocks, 120 simulated nodes had 101/235 against 102/230. The real servers' clocks also differ by up to 70 ms.
  Without any barrier they had 110/246, and twice the packets on the busiest relay. An aligned interval of 12 ms gave 91/220 and a fifth more CPU time there, which real relays lack after a zone's loss.
- **The first test of the hold rule showed nothing**, because it took a row's retention limit for contention, and every borrowed row has one.
- **The simulator's first count of 8,000 packets/s was right for the wrong reason.** Its fast disks gave leaders two or three times the real number of cycles.

## What remains

- After a zone's loss, one date shed 24% of its calls until the end. Its leader lost 0.4 to 0.9 cores to steal, followed a second shard, and spent 12% of its process on the feed and the archive.
  Its only follower was half as fast. The controller moves dates by their rates, and not away from a slow leader.
- A hot follower still shares its node's leader loop. That now matters only after a failover, where applying batches took 5% of the process.
- Seat maps take 5% of a leader, at about 4,000 reads a second.
