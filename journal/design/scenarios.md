# One command for a run on many machines

## Problem

The first run on 1,000 machines was led by hand, from a dozen scripts. A leftover one undid the isolation of the hot event,
half of the generators never joined, and no machine's load was recorded. On 300 servers, the audit took 6 minutes while all
of them idled. See [scale-runs.md](../measurements/scale-runs.md).

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who starts the processes? | Every host runs the same command and file, and they meet at barriers | A remote shell, which not every site allows; fixed sleeps, which `run-host.sh` used, and which must all cover the worst case |
| A barrier's transport | One connection per arrival, and the coordinator retains each fact. A host that lost its power just joins again. | One lasting connection, which needs its own protocol to resume |
| A missing host | Dropped 45 s after the last arrival, up to a limit | Stopping at once: six of 1,000 machines were lost in the earlier run |
| The instant of a power loss | The host freezes its node when the queue is reached, and the power is cut afterwards | Timing the cut itself. The queue of 40,000 fills in 0.35 s, and each further 0.1 s adds 8,000 calls. |
| When to audit | Answers during the next run; tables after the last | After each run, which idles the cluster, and checks no durability across the later faults |

A frozen process closes no connection, like a machine without power. Its kernel still acknowledges packets, and can write
back unsynced pages until the cut.

## The audit's time

In the first rehearsal, checking the answers of two minutes of `churn` took 83 s, all of it during the next run. Reading
the tables of all three runs at once took 44 s, of which the hot event's 7 million orders, in one partition, were the longest part.
Collecting that run's histories from one generator after another took 16 s, so they are now collected in parallel.

A host's summary first came from samples in memory. After its power loss, the hot leader then reported only its warm-up. It
now reads its file.

## The first second of an isolated sale

Both rehearsals paid `onsale` at a p99 of 324 to 330 ms, eight times the reference's, and later seconds took 35 ms. Reading
the code suggested that clients were not the cause, since the leader detects a crowd after 200 frames. That was wrong, and so
was the next guess: connecting the relays to the wallet shards in advance changed nothing.

Samples every 50 ms, on 16 servers and 11 reserved ones, showed that the 320 clients stayed direct for 250 ms. The leader
exchanged 23,000 to 46,000 packets a second, which delayed its redirects too, and its executor got 10 to 55% of a core.

A client that has called `connectToPartition` for a shard with reserved relays now starts at its relay, and stays there. It
pays one hop more while there is no crowd. One run each, on the same leader and newly started nodes:

| Clients start | Paid p50; p99, ms | Leader's packets in the first 250 ms |
|---|---|---|
| At the leader | 158; 291 | 7,635 |
| At their relay | 52; 98 | 1,528 |

A second sale on those nodes, with another leader, gave 41; 68. In the first, the sale's first call also deoptimized the
executor in `LaneSelector`, because the warm-up had sampled every request ID, and the compiler then ran for 100 ms. The
warm-up now skips samples too. That change was not measured alone.

## Rehearsals

Two-core servers, 8 generators, the full hot rate, and one run each. Both passed all three audits. Latencies are in ms.

| | 497297e: 20 + 11 reserved, 40 s of `onsale` | deddf70: 24 + 17 reserved, `full.json` unchanged |
|---|---|---|
| `onsale`: paid p99; rejection p99; the reference's paid p99 | 324; 48; 40 | 330; 42; 41 |
| `churn`: paid p50; p99; the reference's p99 | 61; 594; 50 | 46; 110; 41 |
| Paid orders in 95% of the seconds; calls shed | 45,249; 215,307 | 56,275; 0 |
| Background p99; the reference's | 43; 23 | 32; 23 |
| Power loss: gap; queue answered after it | 278; 1,979 | 277; 1,372 |
| Killed relay: longest gap of one client | 362 | 216 |
| Tenfold overload: decisions/s; `HIGH` p99 | 238,745; 119 | 199,837; 143 |

The first isolated each event just before its run. The second run's event then took three of the relays' machines, so ordinary
servers relayed. All events are now isolated at the start, and `full.json` reserves 9 replicas and 17 relays.

## The isolated leader's latency

An experimental build drew seven settings at random every 3 s, during one unaudited `churn` of 420 s on 16 servers and 11
reserved ones. A cell is the median of 118 to 158 seconds, as default / changed. **No change lowered the paid p99, so none was kept.**

| Change | One-second paid p99, ms | Leader's cores | Its packets/s |
|---|---|---|---|
| Batches at most 4 ms apart, not 12 | 75 / 81 | 1.19 / 1.40 | 7,260 / 9,868 |
| Links flush at 30% of that interval | 74 / 80 | 1.23 / 1.35 | 7,132 / 9,062 |
| A relay does not hold its burst | 77 / 75 | 1.28 / 1.34 | 8,176 / 8,729 |
| A relay answers its clients at 40% of the leader's interval | 76 / 77 | 1.32 / 1.32 | 8,305 / 8,546 |
| A batch is full at 1 MiB, not 256 KiB | 75 / 77 | 1.33 / 1.30 | 8,620 / 8,286 |
| The deferred follower's frames likewise | 77 / 76 | 1.33 / 1.31 | 8,620 / 8,228 |
| The replicas' loop has nice -12, and so outranks the tunnel | 77 / 76 | 1.32 / 1.32 | 8,136 / 8,742 |

Differences of 2 ms are noise. Over the whole run the leader used 1.29 cores, and 0.11 were stolen: its loop 0.56, the tunnel
0.47, kernel workers 0.18, its disk threads 0.09, and the compiler and the collector below 0.01. It logged 11.5 MB/s, sent
29 MB/s and received 9, so replication is 60% of its bytes. A call spent a mean of 26 ms between its arrival there and its reply.

Shorter intervals cost more in packets than they save in waiting. Not tried: feeding the deferred follower from the other
one, which would remove 30% of the leader's bytes; fewer relays; a second level of relays; and peer sockets on the idle loop.
