# All figures that the manual had before release 0.4.0

The manual once had two pages of figures from many commits. It now has [one page](../../docs/performance.md) with the latest figure for each target. This entry keeps the
full text as of commit 6538c8e0, with every command, method and run. Releases are named by commit: b3c411d is 0.1.0, a1e7bf5d is 0.2.0, and b781a51f is 0.3.0.

## One machine

On one machine, one hot event takes **57,800 paid orders/s at a p99 of 17 to 44 ms**, beside 200,000 background transactions/s.
Several targets are missed, and each is marked below. No completed audit found a violation.

### Method

- **Hardware:** 32 virtual cores of a shared AMD EPYC host, with no other load in the virtual machine. All replicas share one virtual disk.
- **Cluster:** 8 nodes of 2 cores, 8 shards, 3 replicas, fsync on, default settings. The load generator has the other 16 cores.
- **Clients:** 64 for the hot event and 8 for the background. A frame has up to 1,024 calls.
- **Commits:** each section names its own. The previous release is b781a51f. From [Throughput](#throughput-against-other-systems) on,
  most figures are of earlier commits, and those of 6d00d2d are from a faster Intel Xeon host.
- **Runs:** a cell lists all runs in order. † marks a round in which the host withheld 14 CPU seconds or more.

[Benchmarks](../../bench/README.md) defines the workloads, the measures and a valid run. Latencies are in ms. The next three sections use
`--set recordedReadInterval=20 --set retrySampleSize=2000`. [The journal](one-machine-targets.md) also has the runs that did not finish.

### The hot event

#### Against b781a51f

`scripts/benchmark churn` ran for 10 to 14 s, and `scripts/benchmark onsale` for 3 or 4 s. The first run of the current code is of e5e2c126, and
alternated with b781a51f. The others are of fc2a64bc, on another machine of the same kind. No call was shed.

| Measure | Target | b781a51f | Current | Result |
|---|---|---|---|---|
| `churn`: paid orders in the lowest second | 50,000 | 57,316; 57,002; 57,204 | 57,434; 57,413; 57,321 | met |
| `churn`: paid p50 | | 8.4; 7.7; 8.6 | 8.5; 9.3; 8.3 | |
| `churn`: paid p99 | 12 | 76; 42; 24 | 17; 20; 44 | **missed** |
| `churn`: background p99 | 8 | 15.7; 15.0; 14.7 | 11.7; 13.2; 11.9 | **missed** |
| `onsale`: paid p99 from the first request | 25 | 44; 82; 53 | 26; 34 | **missed** |
| `onsale`: rejection p99 | 7 | 12; 45; 16 | 12; 12 | **missed** |

`churn` makes 136,900 decisions, 114,700 state changes and 57,800 paid orders per second. Starting or restarting this cluster takes
about 50 s, with the nodes' warm-up.
**Some runs never finished:** two of three at e5e2c126, and one of three at 11c522c9, were idle until a timeout, probably while nodes started.
The cause is unknown.

In `churn --duration 8`, the two finished runs of 11c522c9 paid 57,800 orders/s at a p99 of 22 and 37. The three alternating runs of 8b68dd51
shed calls, and paid 30,600 to 39,700 orders/s at a p99 of 1,163, 881 and 786.

### Readers, the change feed and the archive

These ran at fc2a64bc. `DURATION=10 scripts/with-cluster bench/tasks/reads.sh availability RATE 64` reads the hot event during `churn`.
The target is 1 million reads/s with a paid p99 within 1.25x.

| Offered reads/s | Results/s | Paid p99 | Result |
|---|---|---|---|
| 64 clients at `RATE` 1 | | 19.7 | |
| 1,000,000 | 999,179; 999,237† | 27.0; 21.4† | the rate is met; the p99 is **missed** in one run |
| 5,000,000 | 246,562†, and 690,554 errors/s | 18.7† | the goal of 5 million is **missed** |

One cluster ran `bench/tasks/changes.sh --duration 14` and then `bench/tasks/archive.sh --changes --duration 14`, with the archive in memory.
The second run has two consumers of all tables, and another hot leader. The cost targets are for the feed alone.

| Measure, one run each | Target | No consumer | A feed reader and the archive | Result |
|---|---|---|---|---|
| Feed lag: p50; p99 | p99 100 | | 13; 54 | met |
| Archive lag: p50; p99 | p99 5,000 | | 378; 3,882 | met |
| CPU of the hot leader's node, in cores | +5% | 1.03 | 1.14 | **missed** |
| Paid p50; p99; the median second's p99 | p99 +15% | 8.3; 44; 16 | 13.1; 45; 32 | **missed** in the median second |
| `changes`, reading the run again | | | 295 MB/s | |

### The loss of a zone

`DURATION=40 OUTAGE=15 RESTART_AT=17 scripts/benchmark-zone-loss` ran once at 6403dccc, on nine nodes. When the hot leader's zone was killed, every
second still had 57,000 paid orders, and the worst had a p99 of 189. Restarting the next leader during the outage stopped sales for 4 to 5 s,
which **misses** the target of 1.5 s. The run is **unaudited**: 108 s after its end, the benchmark was still waiting for every node to serve again.

### Throughput against other systems

Three replicas on 12 cores, one shard, majority fsync and stored request results. [The harnesses](../../bench/peers/README.md)
give PostgreSQL and Redis their peak at any latency, and hold Hotshard to p99 <= 20 in audited steps of 10 s. Each of three rounds
ran b3c411d, from 190,000 and 400,000/s, and then d9bbdf1:

```sh
scripts/compare-peers --systems hotshard --runs 1 --workloads sales -- --rate 600000 --search-steps 3
scripts/compare-peers --systems postgresql,redis --runs 1 --workloads sales,sellout
scripts/compare-peers --systems hotshard --runs 1 --workloads sellout -- --rate 1800000 --search-steps 3
scripts/benchmark sales --rate 380000 --search-steps 3
```

| Workload | System | Thousands per second | p99 | Against the round's best peer |
|---|---|---|---|---|
| `sales` | Hotshard | 480; 480; none‡ | 16.5; 15.6 | 3.1x; 3.3x. The target of 4x is **missed** |
| | Hotshard on 8 nodes, 88% cross-shard | none; none; interrupted | | The target of 2x is **missed** |
| | b3c411d | 190; 190; 190 | 15.9; 12.4; 11.5 | 1.2x; 1.3x; 1.4x |
| | PostgreSQL 18.6, client-side batches | 153; 129; 109 | 51; 58; 78 | |
| | Redis 8.8.0, Lua batches | 147; 145; 132 | 94; 96; 115 | |
| `sellout` | Hotshard | none; 1,439; none‡ | 17.4 | 3.4x. The target of 5x is **missed** |
| | b3c411d | 400; 400; 400 | 11.5; 12.0; 10.9 | 1.1x; 0.9x; 0.9x |
| | PostgreSQL | 369; 422; 457 | 204; 170; 123 | |
| | Redis | 310; 274; 256 | 45; 56; 57 | |

"None" means that no step passed; lower rates were not tried. ‡ marks searches during which the host withheld 41 and 12 CPU
seconds. The searches are coarse, so this table gives every step's p99. A failed first step is repeated.

| Search | Thousands per second | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `sales` | 600; 600; 480 | 281; 144; 16.5 | 144; 440; 15.6 | 122; 791; 52‡ |
| Cross-shard `sales` | 380; 380; 304 | 21.2; 134; 47 | 66; 268; 78 | stopped by a time limit, without a report |
| `sellout` | 1,800; 1,800; 1,440 | 58; 23.6; 39 | 69; 30.5; 17.4 | 68; 21.0; 49‡ |
| b3c411d, `sales` | 190; 380; 285 | 15.9; 146; 29 | 12.4; 150; 49 | 11.5; 96; 26 |
| b3c411d, `sellout` | 400; 800; 600 | 11.5; 82; 67 | 12.0; 50; 24 | 10.9; 44; 46 |

[Single runs on an Intel machine](throughput.md#result) passed at 719,000 (`sales`), 380,000 (cross-shard) and 2.3
million/s (`sellout`); these rounds did not reproduce them. Aeron Cluster with a hand-written state machine
[is several times faster](release-b3c411d.md#throughput-against-other-systems), at 3.9 to 5.6 million/s.

### CPU time per call

`RUNS=1 ATTEMPTS=2000000 scripts/benchmark-executor MIX OLD_LIBRARY NEW_LIBRARY`, with half the attempts for the churn mixes, and
all five side by side on separate cores. Times are the executor's, in ns, as b3c411d / f9062b2. The target of 2.7x for the first three
mixes is **missed**.

| Mix | Round 1 | Round 2 | Round 3 | Speedup |
|---|---|---|---|---|
| `churn` | 3,857 / 1,659 | 4,575 / 1,949 | 2,607 / 1,063 | 2.32; 2.35; 2.45 |
| `sales` | 2,261 / 926 | 2,736 / 1,073 | 1,682 / 691 | 2.44; 2.55; 2.43 |
| `remote` (cross-shard `sales`) | 3,552 / 1,279 | 4,121 / 1,549 | 2,246 / 838 | 2.78; 2.66; 2.68 |
| `sellout` | 507 / 287 | 574 / 356 | 380 / 256 | 1.77; 1.61; 1.48 |
| `shop-churn` (an untuned application) | 3,269 / 1,360 | 3,880 / 1,531 | 2,230 / 864 | 2.40; 2.53; 2.58 |

The other threads' time per call of `churn`, as b3c411d / 8cfc67b, is 652 / 326 for a follower, 1,822 / 948 for the wallet shards, and
211 / 210 for the disks.

### Faults and overload

At be72cad2, one audited `churn --fault kill --queue 40000` had a gap of 72, and answered 40,342 queued requests in 248. At 6d00d2d,
`scripts/benchmark churn --duration 8 --fault FAULT --fault-at 3 --queue 40000` gave:

| `FAULT` of the hot leader | Gap between paid orders | Target | 40,000 queued requests answered after the gap (target 500) |
|---|---|---|---|
| `kill` | 63; 46; 49 | 100: met | 194; 220; 220: met |
| `pause` | 230; 225; 221 | 400: met | 234; 269; 240: met |

Outside the faults, the paid p99 was 8.5 to 9.7, but 89 in the second `kill`. These are [single runs of earlier commits](crowds.md):

| Measure | Target | Measured | Result |
|---|---|---|---|
| `partition` of the hot leader: gap; queue | 400; 500 | 226; 241 | met |
| One client's longest gap if a relay is killed; paused | 100; 400 | 54; 313 | met |
| The same for a follower | 100; 400 | 18; 19 | met |
| `long-overload`, 60 s at 10x: goodput against the peak; in the lowest second | 90%; 50% | 109%; 81% | met |
| The p99 of its `HIGH` calls; its recovery | 250; 2 s | 37; 1 s | met |
| Those four with two busy loops on the leader's cores | | 144%; 91%; 52; 4 s | **recovery missed** |
| `churn --rate 640000`, unaudited: goodput with 320 clients, and with 2,000 unbatched ones, against 8 | 0.9 | 1.04; 0.96 | met |

### Why targets are missed

| Miss | Cause |
|---|---|
| The p99 of `churn` and `onsale` | The hot leader's loop is about 90% busy, so every pause drains slowly. See [one-machine-tail.md](one-machine-tail.md). |
| The rates of `sales` and `sellout` | One thread executes a partition, and its core slows by a third for seconds. In `sellout`, the first second is also slow, because the seats sell then. See [throughput.md](throughput.md). |
| CPU time per call | The remaining profile is flat. See [call-path.md](../design/call-path.md) and [write-path.md](../design/write-path.md). |
| A slowed leader's recovery | Probably the disk lookups of retries with old request IDs |

### Reads during a sale

One node on one core of a shared machine runs `churn` at 40,000 attempts/s, while 16 clients offer 40,000 reads/s of distinct 14 KB seat maps:
`bench/tasks/reads.sh distinct-seat-maps 40000 16 --rate 40000 --background-rate 0 --fans 100000 --connections 4`. Three runs of 8 s each.

| | Paid orders/s | Paid p99 | Reads served per second |
|---|---|---|---|
| With the [read budget](../../docs/develop/reads.md#the-read-budget) (e5e2c1268) | 29,700 to 29,900 | 12 to 20 | 280 to 350 |
| Without it (d587917f0) | 6,400 to 7,900 | 537 to 659 | 31,100 to 34,600 |

### Other shapes of a crowd

One run† each of 8cfc67b, all valid. Each is a copy of the `churn` [workload file](../../bench/README.md#workload-files) with the listed changes,
for 6 s and 500,000 fans. `scripts/benchmark-shapes` runs such files. The ranges of b3c411d are from three runs on another day.

| Shape | Changes | Decisions/s | Hot p99; background p99 | The same at b3c411d |
|---|---|---|---|---|
| Holds expire in bulk | Only `holdSeats` of 1 to 4 seats, 20,000/s; `holdTimeoutMs` 2000 | 19,925 | 9; 10 | 20; 11 |
| Heavy reading | 20,000 purchases/s, 50,000 `getAvailability`/s, 10,000 `getSeatMap`/s | 34,719 | 11; 10 | 18; 18 |
| Most buyers cannot pay | 40,000/s; `insolventFraction` 0.9 | 43,031 | 9; 9 | 9 to 19; 7 to 13 |
| Four hot events | `events.count` 4, 80,000/s in all | 138,796 | 17; 15 | 10 to 22; 8 to 18 |
| Unbatched connections | 20,000/s; `connections` 2000, `maxCallsPerFrame` 1 | 34,662 | 18; 15 | 14 to 81; 7 to 47 |

### Other clients and applications

| Task (8cfc67b, unless another commit is named) | Measured |
|---|---|
| `bin/hotshard bench full-order`, once (40c8bb0d) | 197,000 to 210,000 orders/s: 36% of the wallet-only order's 522,000 to 592,000. The target of 55% is **missed**. |
| A `String` key against an integer key: `KeyCostBenchmark`, three runs on four shared cores | 261 to 279 ns more for a get, and 366 to 477 for a put. The target of 200 is **missed**. |
| An idle cluster: `scripts/benchmark sales --rate 100 --connections 1 --duration 5 --fans 500000` | Paid p50 2.1, p99 4.0† |
| HTTP: `scripts/benchmark onsale --duration 6 --set client.hotCallsUseHttp=true` | 80,132 decisions/s; paid p99 53, rejection p99 25† |
| [`churn` through HTTP](../design/http-batches.md) at the full rate, once (after 55fd091) | Paid p99 18.7 |
| [`transfers` among 4 busy wallets](../design/busy-rows.md) (9f4b586) | p99 7.1; 7.6; 7.1 |
| [The shop's first second](../design/warm-up.md): `scripts/with-cluster bench/tasks/shop.sh restart` (727ed4c) | Paid p99 6.2; 10.0; 7.7 |
| [`import`](../../docs/operate/import.md) of 4 million orders into one node with two shards: `bench/tasks/import.sh 4000000`, on four shared cores for both processes, with the JVM's start and no warm-up (6403dcccb) | JSON Lines 73; 57; 76 MB/s, which misses the target of 150. CSV 27; 23; 26 MB/s. Both are 365,000 to 520,000 rows/s. |

Cancellation, bulk loading and export were last [timed for the previous release](release-b3c411d.md#http-cancellation-loading-and-export).

### Memory and restart

[Three nodes at 27f26a5](../design/radix-trie.md), without a warm-up and with their files in the page cache. Load with `bin/hotshard
bench churn --step load --history-size 4GB --fans 1000 --background-rate 0 --state-directory DIR`, wait for the checkpoints, and
run `bench/tasks/restart.sh [--empty]`. Rates are of encoded rows, from the start of the process.

| Measure, with 4 GB | Target | Measured | Result |
|---|---|---|---|
| Row memory against encoded rows | 1.3x, plus 1 GiB per node | 0.99x; 4.6 to 4.7 GB for the whole process | met |
| Restart from checkpoints | 200 MB/s | 5.8; 4.8; 4.7 s: 695 to 851 MB/s | met |
| Catch-up of an empty node | 200 MB/s | 7.8; 7.9; 7.3 s: 508 to 549 MB/s | met |
| Replay of the bulk load's log | 200 MB/s | 12.1; 11.7; 11.3 s: 301 to 322 MB/s of log | met; a log of sales was not timed |

## Performance at scale

On 300 two-core servers, Hotshard sells one event at **57,000 paid orders/s with a p99 of 115 to 159 ms**, and carries 1.5 times that load.
A third run had a p99 of 549 ms and shed calls, because its leader's host was busy. **A tour of 50 dates does not yet fit** on those servers.
Every audit passed. This release has not run on 1,000 machines.

### Method

The servers are rented, and have 8 GiB each. Their processors differ by up to a factor of 2, and the hypervisor can withhold a whole core for seconds,
which Linux reports as *steal*. Their network is a tunnel on their own cores, with an idle round trip of 2 ms. TLS, fsync, checkpoints, three replicas and
default settings were on. Each column is one run of a [scenario](../../bench/cluster/README.md), and latencies are in ms.

Such machines vary from minute to minute. So a *reference* ran on the same machines for 30 s before and after a run, and a ratio is to the mean of its two p99s.
It is a C program with the same messages and syncs but no database, and is not in this repository.

### One event on 300 servers

Commit d542cc2d ran on 268 ordinary and 32 reserved servers with 400 GB of rows. Its 24 four-core generators had 320 hot clients, and also sent
200,000 background calls/s. Each run had its own isolated event and leader.

| `churn` | Target | A | B | C | D |
|---|---|---|---|---|---|
| Attempts/s; seconds | | 80,000; 40 | 80,000; 50 | 80,000; 40 | 120,000; 30 |
| Paid orders/s | | 54,472 | 57,287 | 57,244 | 84,018 |
| Shed calls | 0 | **138,438** | 0 | 0 | 0 |
| Paid p50; p99 | For D, 250 | 86; 549 | 54; 159 | 52; 115 | 77; 197 |
| The reference's p99 | | 218, 112 | 145, 94 | 122, 326 | |
| Ratio | 1.5 | **3.32** | 1.32 | 0.51 | |
| The worst second's paid p99 | | 1,163 | 453 | 173 | 322 |
| Background p99; ratio | 1.5 | 243; **1.75** | 122; 1.09 | 83; 0.99 | 110 |
| The leader's busy cores | 1.0 | **1.16** | **1.19** | **1.03** | 1.16 |
| The leader's packets/s | 4,500 | **4,785** | **6,260** | **6,971** | 5,161 |
| [Valid](../../bench/README.md#a-valid-run) | | No | Yes | Yes | No: a send lag of 11.6, against 10 |

Bold figures miss their targets. Leader A lost a core to steal in the first four seconds.

- **Failover.** Leader B was killed with 40,379 calls queued. No order was paid for 112 ms, and the queue was answered 548 ms later. The targets are 200 and 1,000.
- **`onsale`**, on restarted nodes, had a paid p99 of 136, a ratio of 1.01 against a target of 2. Its lowest second had 78,774 decisions.
- **A restart of all nodes** took 42 s until every shard was healthy, and 151 s until every node was warm.

### A tour on 300 servers

`tour` sells 52 dates in three zones. One zone is paused at the peak, and restarts 15 s later on 40 servers, or 30 s later on 300.
*Readers* are the watchers, a feed consumer and the archive. No run had stored history, and none is valid: each shed calls, or its generators lagged.

| | Target | 40 servers, no readers | 40 servers | 300 servers |
|---|---|---|---|---|
| Commit | | 99768f3f | 99768f3f | 16892bc8 |
| Attempts/s; seconds | | 80,000; 90 | 80,000; 90 | 640,000; 180 |
| The worst date's paid p99 | 250 | 238 | **1,245** | **27,263** |
| The highest share of shed calls of any date | 0.1% | 0 | **13%** | **68%** |
| Failed checkouts | 0 | 0 | **1,188** | **15,968** |
| Longest gap of a date; of a wallet shard | 1,500 | 236; 216 | 390; 264 | 174; **14,593** |
| Recovery from the zone's loss | 10 s | 3 s | **none** | **none** |
| Age of the watched seat maps, p99 | 500 | | **4,719** | **39,846** |
| Feed lag; archive lag, p99 | 1,000; 5,000 | | **1,400; 5,811** | **138,111; 124,287** |

Before the zone's loss, the 300 servers paid 240,000 to 320,000 orders/s of about 480,000. Without readers, and with 12 hot shards instead of 8,
they paid 325,000 to 375,000, and still missed those targets.

On 300 servers, [uniform background](../../bench/README.md) of 2 million calls/s shed 2.6% of them and had a p99 of 1,597, which misses the target of 250.
On 25 servers, 230,000 calls/s had a p99 of 162 in a valid run. [The journal](tour-day.md) has what is known of the causes.

### Smaller clusters and other systems

These figures are from earlier releases, and [the journal](scale-before-a1e7bf5d.md) has their details.
Eight servers carried `churn` without `isolate` at a p99 of 54 to 80, or 586 over HTTP. Offered 80,000 purchases/s from 320 connections,
Hotshard answered all at a p99 of 45. On three of those servers, Redis answered 79,109 at 407, and PostgreSQL 14,589 at 17,441.

## Speed of backups

`bench/tasks/backup.sh SIZE` times the three commands, each with its JVM's start and its verification. These are single runs
of commit a344bab on one 32-core machine with one disk: an idle cluster of 8 nodes with 2 cores each, 3 replicas, and 16 cores for the command.

| History | Backup size | `backup` | `restore` | `export orders` |
|---|---|---|---|---|
| 1 GB | 0.9 GB | 3.5 s | 5.4 s | 3.5 s, 11 million rows |
| 4 GB, and 14 million more wallets with their results | 4.4 GB | 8.5 s | 35 s, beside other load | 8.9 s, 45 million rows |
| 40 GB, at 8cfc67b with one replica, and the backup in memory | 36.3 GB | 36 s | 78 s | 102 s, 448 million rows |

**A backup can raise a sale's latency if it shares a busy disk with the nodes.** These audited runs of `churn` each had one
backup to the nodes' own disk, and paid at least 51,147 orders in every second. The targets are 15 and 10 ms.

```sh
scripts/with-cluster bench/tasks/backup-during-sale.sh --duration 24 --set recordedReadInterval=20
```

| 32-core machine | Paid p99, ms | Background p99, ms | CPU seconds that the host withheld |
|---|---|---|---|
| Xeon, 6d00d2d, for 30 s | 8.7; 13.8; 145 | 6.7; 11.4; 10.9 | 0.3; 0.2; 0.2 |
| Xeon, about a66fd3e | 6.4; 12.9; 170 | 5.1; 9.5; 33 | 0.1; 7.2; 86 |
| EPYC, about a66fd3e, whose disk is half as fast | 23.2; 13.6; 15.9 | 17.2; 10.8; 12.5 | 7.4; 0.6; 3.1 |

The cluster with 145 ms had [207 ms without a backup](long-runs.md#backlogs-without-steal).

## Long simulations

These are runs of `scripts/simulate scale` and of `scripts/mutate`.

On 200 nodes, seeds 1 to 4 pass. On 1,000, seed 1 passes the audit. It fails the limit of 500 ms for calls after the loss
([known issues](../../README.md#known-issues)). A run takes 42 minutes and 16 GB, and an earlier one took 28 minutes and 13 GB with the JVM options `-Xmx7g
-XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages -XX:TrimNativeHeapInterval=30000`, which `JAVA_TOOL_OPTIONS` can set.

The last complete run, in parts and on several commits, detected all 282 defects of that time, each of the 18 within 115 seeds. The later ones have not all been run.
Three needed [another test](../bugs/tests/loosened-checks.md#planted-defects) first. CI does not repeat this, so a later change can mask a defect.

