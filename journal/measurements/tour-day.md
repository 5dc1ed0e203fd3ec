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
