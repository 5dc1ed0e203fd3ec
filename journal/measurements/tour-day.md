# The tour day

## Questions

1. Does the scenario work on real machines, and how long does its audit take?
2. What do the loss and the return of a zone cost each event?

## The first run on real servers

`tour-day-40.json` ran once, without watchers, on 14 ordinary and 14 reserved two-core servers in three zones, with six generators.
It sent 80,000 attempts/s on 52 events, and 14,000 background calls/s. The build could isolate only single events, so the 50 announced ones got
50 shards, which took 2.5 minutes. This is the baseline for shared shards. One zone was paused at 50 s, and killed and restarted at 65 s.

| Seconds | State | Paid p99 of each second, ms |
|---|---|---|
| 2 to 23 | The waves open | 113 to 238 |
| 24 to 50 | Two events are added | 223 to 655 |
| 51 to 74 | A zone is down, and then restarts | 647 to 1,376 |
| 75 to 84 | Leaders move as a herd | 1,147 to 5,603 |
| 85 to 90 | Three zones | 289 to 631 |

| Figure | Measured | Target |
|---|---|---|
| Worst event's paid p99 | 3,539 ms | 250 |
| Shed calls; failed checkouts | 0; 433 | under 0.1%; 0 |
| Longest gap of an event; of a wallet shard | 2,536; 232 ms | 1,500 |
| Feed lag; archive lag, p99 | 1,303; 7,903 ms | 1,000; 5,000 |
| Audit | Passed, in 14.2 s | |

Servers averaged 1.2 busy cores and 11,000 to 12,000 packets/s, and lost 0.2 cores to steal.

- **The zone's return was not the direct cause of the worst seconds.** The first guesses were catch-up and cold leaders, but no leader moved
  to a restarted node. At 73.7 s the hottest shard left its node for a faster CPU, and [the other leaders then moved as a herd](../bugs/replication/leaders-move-as-a-herd.md).
- **One overloaded node delayed all events**, also those whose own gap stayed under 200 ms. The likely reason is that fans try several events,
  so a wallet that a slow shard has borrowed delays every other shard that needs it.
- **Checkouts failed without any refusal.** In 81 to 83 s the latency passed the holds' timeout of 5 s. A checkout that is parked for a wallet
  executes at the later time, so its priority does not help. The failures' own times were not examined.
- **The returned zone was marked as losing packets**, 6 s after its nodes began to listen. They were using 1.8 of their two cores to start.
  The cause of the retransmissions was not examined.

## Rehearsals on one machine

Six to twelve nodes ran on four cores without a warm-up, at 4,000 attempts/s. Their latencies show only that overload. All audits passed.

- The first run with watchers reported ages that grew without bound. `Watch.getLastPollStartNs` counted from the origin of the client's
  clock, and not from that of `System.nanoTime`. The benchmark's test had only asserted a positive age, and now requires audited results.
- With twelve nodes, the hot shard's leader handed over to a faster CPU four times in 8 s, and its decisions fell to 86 a second. Each loaded
  leader measured a speed of about 800, and its idle followers 1,900 to 3,500.

## 40 servers, with shared shards

`99768f3f` ran `tour-day-40.json` three times on 25 ordinary and 15 reserved two-core servers, with eight generators. `isolate` took 8.5 s, and put
the 50 dates on four nodes, each of which led one shard and followed others. The zone was paused at 50 s and restarted at 65 s. All audits passed.

| | Whole scenario | The same, under a profiler | Without watchers, feed and archive | Target |
|---|---|---|---|---|
| Worst event's paid p99, ms | 1,245 | 1,704 | 238 | 250 |
| Shed calls; failed checkouts | 570,626; 1,188 | 37,480; 0 | 0; 0 | |
| Longest gap of an event; of a wallet shard, ms | 390; 264 | 282; 243 | 236; 216 | 1,500 |
| Recovery after the zone's loss | never | never | 3 s | 10 s |
| Age of seat maps; of availability, p99 in ms | 4,719; 4,719 | 1,049; 1,180 | | 500; 2,000 |
| Feed lag; archive lag, p99 in ms | 1,400; 5,811 | 1,328; 4,899 | | 1,000; 5,000 |
| Hot nodes' busy cores; steal | 1.06; 0.18 | 1.13; 0.18 | 1.03; 0.03 | |
| Generators' send lag, p99 in ms | 3 | 43 | 26 | 10 |

- No run is valid: the first shed calls, and the others' generators lagged. The last run also had the least steal, so **the columns do not isolate the cost of the readers**.
- **A hot node is nearly full at 20,000 attempts/s**, where a single event's leader carries 120,000. It used about 0.6 cores in the first wave and 0.8 at the peak,
  so much of the cost does not depend on the rate. The packer's capacities come from `churn`, and leave no room for steal here.
- The profile is flat: executing calls 24%, disk threads 14%, sockets 9%, applying other shards' batches 7%, and seat maps 5% of the samples.
  **One event loop had 72% of them and the other 2%**, since a node's leader and followers share a loop.
- In the first run, two shards moved to nodes with about 0.9 cores of steal just after the zone's return, and the hottest leader shed until the end.
  The first guess, the returning nodes' warm-up, had no evidence: no leader moved to them.
- Uniform background on the 25 ordinary servers carried 230,000 calls/s for 30 s at a p99 of 162 ms, in a valid run.

## 300 servers

**Questions.** The small runs had an eighth of the rates, so no shard had more than a fifth of the hottest date's load. Do the hottest shards, the shared
relays and the divided audit carry the full tour? What does the loss of 100 servers cost? Does T7 hold?

`16892bc8` ran `tour-day.json` on 210 ordinary and 90 reserved servers without stored history, with 40 generators. The [manual](../../docs/performance.md#a-tour-on-real-servers) has the figures.

- **The sale was overloaded from its first wave**, with 25,000 to 80,000 calls shed each second. The simulator had passed the same rates.
  The eight hot leaders averaged 1.23 busy cores, where these machines stall. The controller had warned about the hottest date, and the scenario forces the isolation.
- In the first wave, the logged slow calls had mostly waited for rows (250 to 1,000 ms), and hardly in the queue. Several leaders waited for the same few wallet shards.
- The worst seconds came after the zone's return. One wallet shard paid no order for 14.6 s. [Both were traced later](../design/busy-machines.md).
- The one feed reader and the one archive worker ran on the coordinator, and fell over two minutes behind.
- `isolate` took 10 s, and the divided audit 88 s.
- Uniform background at 2 million calls/s followed on the same nodes, without a ramp. Only 158 of the 210 ordinary servers still led a shard, since leaders had not returned.

**A second attempt** on the same machines had no watchers, feed or archive, and a patched scenario that passed `nodeCallsPerSecond=110000`. That gave 12 hot shards.
It ran for 150 s, and lost the zone at 90 s. Its audit passed too.

| | 8 shards, with readers | 12 shards, without |
|---|---|---|
| Paid orders/s at the peak, before the fault | 240,000 to 320,000 | 325,000 to 375,000 |
| Paid p99 of those seconds, ms | 700 to 1,900 | 1,100 to 6,400 |
| Background p99 of those seconds, ms | 230 to 510 | 570 to 2,900 |
| Shed calls in all | 48.5 million | 29.8 million |
| Longest gap of a date; of a wallet shard, ms | 174; 14,593 | 7,724; 37,950 |
| Busy cores of hot leaders; of wallet leaders | 1.23; 0.99 | 0.94; 1.00 |
| Generators' send lag, p99 in ms | 37 | 1,327 |

- **More hot shards alone do not carry the tour.** With more orders admitted, the background's p99 rose as well, which points at the ordinary servers or the generators.
  The generators used two cores each and lost 0.8 to steal, so they are not ruled out. No machine was profiled.
- The sampled seconds of the first nine shed 28,000 to 80,000 calls/s in both runs, at a third of the peak rate. In the second run, seconds 12 to 24 then shed nothing.
- While the zone was down, wallet shard 141 went through about eight terms in 40 s and committed almost nothing. Whether one of its two nodes was stalled was not examined.
- Ordinary servers logged about 600 and 340 transfers of leadership in the two clusters' lives.
- Next steps: profile a wallet server and a relay at the full rate, use more generators, recalibrate the simulator's costs and the packer's capacity from these runs,
  and give a node's followers its idle event loop.

## A fifth and a third of the tour

**Questions.** The 300 servers' hot leaders had 8,000 to 10,500 packets/s whatever their load, which no run on one machine shows. Which connections carry them?
Where do a hot node, a wallet server and a generator spend their time when each has the load that it has in the full tour? Do the changes that follow from that hold on these machines?
The remaining machine time allows several runs of this size, and none on 300 servers.

Every rate, watcher count and client count was divided by 5 or 3, with 70% ordinary and 30% reserved two-core servers. Each run had new machines, so **no two columns isolate a change**.
Runs A to C had a profiler on the reserved nodes.

| | A | B | C | D |
|---|---|---|---|---|
| Commit; servers; seconds | 1aa4e15e; 60; 90 | 7cdfd6cd; 100; 90 | 4dce18a2; 60; 90 | 6a5e9d01; 100; 180 |
| Generators, with their cores | 10 of 2 | 16 of 2, with the feed and the archive | 7 of 4 | 11 of 4 |
| Shed calls | 3,347,524 | 760,767 | 216,560 | 0 |
| Paid p50; p99; worst event's p99, ms | 157; 1,679; 2,884 | 167; 2,130; 3,015 | 81; 487; 1,245 | 74; 154; 295 |
| Longest gap of an event; of a wallet shard, ms | 449; 294 | 439; 220 | 294; 262 | 310; 1,683 |
| Send lag p99, ms | 22 | 1,516 | 2.8 | 2.9 |
| Hot leaders' busy cores; steal | 1.12; 0.30 | 0.72; 0.15 | 0.70; 0.04 | 0.73; 0.01 |
| Wallet leaders' busy cores; steal | 0.93; 0.13 | 0.91; 0.20 | 0.93; 0.07 | 0.94; 0.02 |
| Audit | Not awaited | Passed | Passed | Passed |

- **A reproduced the overload.** Four of 18 reserved nodes led, and each also followed two other shards. It did not reproduce the 9,000 packets/s: the leaders had 2,500.
  [The packer](hot-nodes-in-a-tour.md) and [the responses to busy machines](../design/busy-machines.md) changed before B.
- **B carried the rate, but measured its generators.** Dividing the archive among them was a mistake, since they had no CPU time to spare. Consumers now get their own hosts.
  After the zone's loss one shard shed until the end: its leader had 0.4 to 0.9 cores of steal, and its only other replica was half as fast.
- **C shed in seconds 26 to 45 on one shard.** Its leader had 0.8 cores of steal, and the former leader still reported its old, low speed. Such a report now expires after 15 s under load.
- **D is the first valid run of a tour on real servers, and had the least steal.** Most seconds had a paid p99 of 115 to 165 ms. Two figures missed:
  - Two wallet shards paid nothing for 1.7 s, just as the zone restarted. One node led one of them, and was the only live follower of the other. In that second it handled 213 packets instead of 5,000,
    with idle CPUs and no steal. Why is unknown. With a zone down, no other replica could commit.
  - The worst event's p99 was 295 ms. The seconds above 250 were 61 to 65, when steal peaked, 101, at the zone's loss, and 134, 135, 139, 148, 149 and 162, after its return. The last four were not traced.
- Before C's tour, uniform background ran at 7,300 calls/s per ordinary server for 20 s: p99 104 ms, nothing shed, audit passed.

**One change of C and D was reverted afterwards.** Holding a waiting call's uncontended rows for 200 ms instead of 50 (e93fa21f) raised the longest latency of `LedgerContentionTest`'s `COARSE_TIME` case from 396 to 1,031 ms,
above its limit of 1,000. Its own gain was uncertain, so 1377a636 removed it. The tour has not run on real servers without it.

**Still unanswered:** the full rate of the hottest date, 300 servers, and 1,000 machines.
