# The first runs on 240 to 1,000 machines

These runs preceded the current executor, streams, placement and links, and were led by hand. [scale-runs.md](scale-runs.md)
has their analysis, and [Performance](../../docs/performance.md) the current figures.

## One-core machines

Servers and generators have one core each, in a ratio of 3.75 to 1. One further machine, counted in the total, has 8
cores and coordinates. The only non-default setting is `connectAllPeers=1`.

| | 39 machines | 240 machines | 1,000 machines |
|---|---|---|---|
| Commit | 6fa26e7 | 39f62cd | 6fa26e7 |
| Servers, reserved servers, generators | 30, 0, 8 | 186, 3, 50 | 786, 3, 210 |
| From the start of the processes until healthy, at most | 21 s | 21 s | 28 s |
| Loading the wallets of `onsale`, from one client | 2 s for 200,000 | 26 s for 2 million | 93 s for 2 million |
| `onsale`, 80,000 attempts/s on an isolated event: duration, hot clients | 15 s, 64 | 30 s, 320 | 30 s, 320 |
| Background calls/s beside it (the standard is 200,000, Zipf 0.9) | 7,600, Zipf 0.9 | 47,000, uniform | 40,000, uniform |
| Paid p99 from the first request (target 50 ms) | 1,491 ms | 2,015 ms | 885 to 1,851 ms by second |
| Decisions in the lowest second, the first (target 50,000) | 27,318 | 11,639 | 16,339 |
| Requests shed in the first 3 s | 65,300 | 81,687 | 62,343 |
| Rejection p99 after 4 s, median of the seconds (target 15 ms) | 96 ms | 446 ms | 148 ms |
| Audit of `onsale` | passed | passed | **not possible** |
| Audit of the background steps | passed three times | passed | **not possible** |

None of these is a [valid run](../../bench/README.md#a-valid-run). A one-core leader pays 6,000 to 14,000 orders a second, so
it sheds requests until the event has sold out; it then answers 80,000 a second. The generators also fall behind by more
than 10 ms at the higher rates, and that delay is part of every latency. The nodes were newly started, and not restarted
after loading.

**What happened on 1,000 machines**, in order:

1. The standard `onsale` collapsed. By an operator's mistake the event was not isolated. It got 54 decisions in 30 s, only
   about 110,000 of the 200,000 background calls/s were answered, and the cluster had not recovered 45 s after the end.
2. The background steps collapsed above 159 calls/s per server. The cluster stayed overloaded until the generators were
   stopped. Clients that probed every slow shard are the likely cause. From commit 39f62cd on they limit their probes, and
   186 servers then recovered from 5 s of backlog by themselves. That was not repeated on 1,000 machines.
3. Six machines stopped answering during that overload, and did not return. Five had consecutive node IDs, so several shards lost
   their majority. The `onsale` in the table ran after that, without answers from those shards, and no audit could read them.

Fourteen other servers were stopped along the way, four of them during the background steps, because the tunnel lost their links to many peers.

### Scaling

![Background p99 against the rate per server, for 30, 186 and 786 servers](scaling.svg)

Background traffic with uniform events, 6,667 fans and 20 events per server, in steps of 6 s.

| Highest calls/s per server | 30 servers, three runs | 186 servers | 786 servers |
|---|---|---|---|
| At p99 <= 20 ms (target: 80% of 30 servers) | 52, none, 102 | none: **missed** | none: **missed** |
| At p99 <= 50 ms | 485, 485, 388 | 81, or 17% | none |
| At p99 <= 100 ms | 948, the highest step, in all | 159, or at most 17% | 127, or at most 13% |

| Calls/s per server | p99 on 30 servers, ms | On 186 | On 786: median of the one-second p99 values |
|---|---|---|---|
| 42 | 18, 20, 18 | 35 | late start |
| 52 | 19, 22, 19 | 37 | 83 |
| 65 | 21, 26, 19 | 41 | 54 |
| 81 | 21, 21, 19 | 46 | 66 |
| 102 | 22, 21, 20 | 60 | 71 |
| 127 | 26, 22, 21 | 77 | 93 |
| 159 | 27, 22, 22 | 83 | 269 |
| 199 | 26, 25, 23 | 125 | 658 |
| 248 | 29, 26, 28 | 179 | 3,006 |
| 311 | 32, 27, 35 | 203 | collapsed |
| 388 | 36, 33, 36 | 477 | collapsed |
| 485 | 45, 42, 53 | 481 | collapsed |
| 607 | 59, 58, 57 | 2,654 | not run |
| 758 | 79, 78, 79 | 4,063 | not run |
| 948 | 94, 93, 99 | 4,555 | not run |

The median latency scales: at 248 calls/s per server it is 7 to 8 ms on 30 servers and 9 ms on 186. The tail does not.
The 186 servers completed 169,000 calls/s in the last step, 96% of what was offered, with no error. Idle connections
cost CPU time in the tunnel: an idle server used about 10% of its core among 39 machines, 16% among 240, and 25 to 50%
among 1,000.

`scripts/simulate control-traffic 1000` runs the control plane of 1,000 **simulated** nodes, without load. A node exchanges 5.0
control frames a second with 6.0 peers on average, against 5.1 and 6.3 with 30 nodes, and a repair starts after 21.6
simulated seconds. See [the journal](../design/control-plane.md).

## 300 servers and 400 GB

Each figure is from one run, at the commits below. The servers have a 7.8 GiB data disk.

| Measure | Target | 300 servers, 400 GB | 30 servers, 40 GB |
|---|---|---|---|
| `churn`: attempts/s offered | 80,000 | 22,000 (reduced) | 25,000 (reduced) |
| Paid orders in the lowest second | >= 50,000 | 14,823, **missed** | 18,065 |
| Paid p99 | <= 25 ms | 188 ms, **missed** (p50 58) | 113 ms (p50 49) |
| Background p99 | <= 20 ms | 100 ms at 200,000/s, **missed** | 84 ms at 20,000/s |
| `onsale`, ten minutes at 80,000 attempts/s: decisions in the lowest second | >= 50,000 | 76,865, met | not run |
| Paid p99 from the first request | <= 50 ms | 253 ms, **missed** | not run |
| Rejection p99 | <= 15 ms | 92 ms, **missed** (p50 28) | not run |
| Gap between paid orders after a power loss of the hot leader | <= 600 ms | 272 ms, met | 287 ms |
| Queued requests all answered after that | 40,000 in <= 1 s | 47,058 in 787 ms, met | 40,907 in 603 ms |
| The gap after a crash of the process | <= 200 ms | 152 ms, met | not run |
| The gap after a pause or a partition | <= 600 ms | not run | not run |
| `sales` with wallets on other shards | report | not run | not run |
| Goodput and recovery under 10x overload | >= 80%; <= 2 s | not run | not run |
| Background calls/s per server at p99 <= 50 ms, in steps of a factor of 2; neither reaches 20 ms | >= 80% | 667, or 50%, **missed** | 1,333, not audited |
| Resident memory of a node with 4.0 GB of encoded rows | <= 1.3 times, plus 1 GiB: 5.9 GiB | 5.1 to 5.5 GiB, met | 5.0 to 5.2 GiB |
| Disk of such a node, of 7.8 GiB | fits | 4.0 to 5.6 GiB | 3.3 to 4.2 GiB |
| Restart of all nodes, until healthy | report | about 90 s | at most 54 s (77 MB/s a node) |
| Forming a new cluster, from the start of the processes | | at most 20 s | |
| Loading the history | <= 180 s | 158 s, met | 108 s |
| Repair of a destroyed server: start; end | <= 30 s | about 24 s, met; 66 s | 22 s; 63 s |
| Audits | pass | passed | passed |

The fault figures are at the reduced rate. None of these runs shed a request or left one unanswered. The ten-minute audit checked
66.7 million answers and 16.2 million orders, after a restart of all nodes, a power loss and the loss of a server. The
background of that run was 200,000 calls/s with p99 111 ms.

- A 15 s trial came before the ten-minute `onsale`, so its nodes were not freshly restarted. The trial, on nodes that
  had only loaded the history, had paid p99 528 ms and rejection p99 230 ms.
- During `onsale`, 46 ordinary nodes had switched relays on, most of them needlessly. With the fix in the later commit,
  7 of the 285 whose logs were collected did during `churn`. `onsale` was not repeated.
- The latencies of `churn` exclude the stall and the 2 s after the power loss, when paid p99 was 2.3 s. They include the
  destroyed server and its repair, and 20,000 retries by the audit of `onsale`.
- The crash was a SIGKILL in a separate `churn` of 20 s with 500,000 fans. Its 41,565 queued requests were answered in
  662 ms, its paid p99 was 124 ms, and its audit passed.
- Memory and disk are the peaks of 285 ordinary servers during `onsale`. A hot replica needed 1.2 GiB of disk.

**Latency.** Round trips between loaded servers took up to 19 ms, and a relayed paid order crosses six round trips and two
commits. Even 170 background calls/s per server, with no hot event, have a p99 of 32 ms.

**The `churn` rate.** One thread executes the hot shard. On 30 servers, a 2-core leader that was offered 23,000 paid
orders/s completed about 21,000 and shed the rest; without relays it completed 2,800. A 4-core leader held 18,700 with
its executor 61% busy. Its limit was not searched, and 80,000 attempts/s were not offered. The runs above therefore use
4-core hot replicas and a reduced rate. [The journal](scale-runs.md) compares intervals and relay trees.

**Repair** slows a small cluster. On 30 servers, the median of the one-second background p99 values rose from about 55 ms to
105 ms while three replicas were copied, and that of paid orders from about 90 ms to 110 ms. A server that received a
fourth replica had 6.5 GiB resident and used up to 5.8 GiB of disk. On 300 servers the repair did not stand out from the
other seconds.

| | 300 servers | 30 servers |
|---|---|---|
| Ordinary servers, 2 cores | 294 | 30 |
| Reserved servers, 4 cores; three hold the isolated event | 6 | 3 more |
| Generators | 60 of 4 cores | 16 of 2 cores |
| Clients of the hot event, each sending at most every 4 ms | 320 | 100 |
| Fans | 2,000,000 | 400,000 |
| `churn` lasts | 120 s | 60 s |
| Commit | dbffa4a for the load and `onsale`; 8770353 after the restart | 9af5aa2; b7795cf for the load, with default intervals |
| Settings besides those of the commands below | | `relayFanIn=16`; `eventLoopCount=1` on ordinary servers; `warmUpMs=30000`; default `isolationDelayMs` |

These runs also set `batchIntervalUs=4000`, `relayIntervalUs=3000`, `maxQueuedBytes=67108864`,
`rowMemoryBytes=6800000000`, `connectAllPeers=1`, and `balanceDelayMs` and `isolationDelayMs` of an hour. The current
version derives the intervals itself, and has no `relayIntervalUs` or `relayFanIn`. The 400 GB run was not repeated with it.
