# Threads, sockets, batches and JVM options of a node

## Problem

A typical node has 2 cores and three replicas, one of them leading. Such a machine keeps a low tail only up to a few
thousand round trips a second, so wake-ups, system calls and packets limit it before instructions do.

Unless stated, figures are from 32 steady virtual cores (AMD EPYC, steal below 2%) and one virtual disk, with the 8 nodes
of `scripts/benchmark`. Temporary timers recorded each stage, and the constants could be changed during a run. A
*window* is 2 to 4 s of such a run; those runs were not audited. The same code's p99 varied threefold between windows, so
CPU time and medians decided.

## Where a call's time went

`onsale` after the sell-out, before the changes below. A rejection took 6.5 ms at the median.

| Stage | Hot shard: p50, p99 (ms) | Other shards |
|---|---|---|
| The client waits for its next frame | 1.4, 3.1 | 0.5, 1.1 |
| Hand-off to the leader's loop | 0.1, 3.5 | 0.05, 0.9 |
| Admission queue | 0.1, 1.6 | 0.01, 0.2 |
| Batch interval, of which a call waits half | 3.1, 7.3 | 1.1, 1.6 |
| Commit | 1.5, 6.4 | 1.3, 3.7 |
| of which one write and fsync | 0.75, 3.0 | 0.7, 1.9 |
| of which waking the log's thread | 0.03, 1.8 | 0.03, 0.5 |
| Reply: hand-off and `send` | 0.75, 4.8 | 0.2, 0.8 |

| Per second | Hot node | Each other node |
|---|---|---|
| Frames read from clients; sends to clients; sends to peers | 31,000; 24,000; 6,700 | 13,000; 9,900; 10,000 |
| Log syncs | 1,700 | 2,600 |
| Times that a thread got a core | 13,400 | 19,400 |
| CPU, of 200% | 158% | 146% |

So the median was two waits for a timer, and the tail was waiting for a core. The surprise was the other nodes: 25,000
calls/s kept them nearly as busy as the hot one, with over 40% of that in the kernel. A `send` costs 10 to 14 us, and a
sync about 110 us of CPU. The one disk served 44,000 writes/s.

The timers cannot simply be shortened. 72 clients at one frame each way per millisecond would take more than a core, and
at 2.9 ms the two waits alone put a rejection's p99 above 5 ms.

## The batch-closing policy

`churn --rate 40000`, two runs, one window per policy and run.

| Interval | Paid p50 (ms) | Paid p99 | Background p50 | CPU of all nodes | Disk writes/s |
|---|---|---|---|---|---|
| 1 ms, or 40 us per connection (before) | 10.0, 8.9 | 69, 38 | 3.2, 3.2 | 1,094%, 1,078% | 34,000 |
| At least the median commit latency | 9.8, 8.6 | 32, 31 | 3.5, 3.1 | 1,097%, 1,052% | 33,000 |
| **At least 1.5 times that, up to 4 ms** | 10.3, 8.1 | 47, 19 | 4.0, 3.4 | 994%, 957% | 26,000 |
| At least 2 ms | 11.0, 8.9 | 81, 16 | 4.7, 4.2 | 968%, 883% | 22,500 |
| 25 us per connection | 9.9, 7.3 | 41, 19 | 3.8, 3.1 | 1,121%, 1,079% | 33,000 |

A constant 2 ms is as good here, but small virtual machines were best at 4 ms (scale-runs.md) and a quiet cluster at 1 ms.
The commit latency rises with the cost of packets and syncs, so it selects the interval. A caller that awaits each result
keeps the minimum. 25 us per connection is faster while the hot node has CPU to spare, and costs it 6 to 13% of a core.

Independent timers each add a wait, so two of them are now aligned. `churn --rate 50000`, two windows each of one run:

| | Paid p50 (ms) | Background p50 | Hot node's CPU | CPU of all nodes |
|---|---|---|---|---|
| Neither | 11.4, 12.2 | 3.9, 3.9 | 156%, 157% | 921%, 949% |
| A client sends when its replies arrive | 11.8, 12.2 | 4.0, 4.0 | 147%, 151% | 895%, 913% |
| A lender closes its batch after a burst of acquires | 10.6, 11.1 | 4.2, 4.2 | 154%, 158% | 905%, 912% |
| **Both** | 11.0, 10.7 | 4.5, 4.3 | 145%, 144% | 853%, 850% |

## Other changes, each by itself

| Change | Effect | Evidence |
|---|---|---|
| The follower outside the quorum gets a frame every 6 ms, or at once when a commit takes twice the median | Disk writes 40,000 to 33,000/s; CPU of all nodes -3% | Two windows against eight |
| A client's frame does not wake a leader whose poll is due soon | CPU of all nodes -4 to -5%; no change in the median | Two windows each, at 1 ms; the limit is 0.8 ms |
| Time slices of 0.1 ms for log threads and 0.3 to 1 ms for loops (`sched_setattr`) | Paid p99 18-25 ms to 15-21 | Eight windows against six |
| A follower acknowledges before it applies | Paid p50 -0.3 to -1.2 ms | Five windows, each against its run's others |
| A young generation of 320 MiB in place of 128 (256 was chosen, to leave the old one 768) | Hot node: 2.4 pauses/s of 2.7 ms, to 0.9 of 3.7 ms | One run each |

A killed leader's deferred follower can be 6 ms behind. It then loses the election to the other, which stands 5 ms later
(reasoned about, not timed by itself).

## All changes together

The same executor with the changes off and on, in three alternating runs. The first run with them off had 1 to 2% steal.
The table gives the range of the windows.

| `churn --rate 50000` | Off (9 windows) | On, links once per interval (9) | **On, links twice per interval** (3) |
|---|---|---|---|
| Paid p50 (ms) | 9.6 to 13.5 | 9.6 to 12.8 | 9.0 to 10.4 |
| Paid p99 | 22 to 120 | 19 to 103 | 18 to 26 |
| Background p50 | 3.1 to 4.1 | 4.1 to 4.6 | 3.8 to 4.1 |
| Background p99 | 12 to 34 | 13 to 23 | 11 to 14 |
| Hot node's CPU | 170 to 176% | 139 to 153% | 144 to 149% |
| CPU of all nodes | 1,170 to 1,207% | 847 to 898% | 874 to 887% |
| Disk writes/s | 39,000 to 44,000 | 25,000 to 27,000 | 27,000 to 28,000 |

The gain is mostly CPU and disk. The background's median pays about 0.6 ms for it, and three windows do not prove a
lower tail. What remains is the executor: at 65,000 attempts/s its queue has a p99 of 12 ms, and at 80,000 its loop is 93%
busy, of which the kernel has 7 points.

## Thousands of unbatched connections

`churn --rate 20000` with 2,000 connections and `maxCallsPerFrame` 1, in the same runs (6 windows each).

| | Off | On |
|---|---|---|
| Background p99 (ms) | 33 to 82 | 13 to 25 |
| Paid p50; p99 | 28 to 75; 79 to 132 | 9 to 11; 24 to 90 |

Every answered connection used to lengthen the interval, up to 8 ms, although a connection with one reply saves no packet
by waiting. Now only those with several replies count. The client loop was then 88% busy and the leader's 60%, so
followers now move to the less busy one. Without that move, the paid p50 was 9.4 to 14.5 ms and the background p99 13 to
22 (3 windows): a small gain in the median at best.

## What failed, or was not built

- **Shorter executor slices** (0.5 and 0.7 ms in place of 2), to see acknowledgements sooner: the paid median rose in
  three of four windows, by 2 to 5 ms. The cause was not isolated.
- **Pinning each loop to a core:** no gain beyond the time slices'.
- **Followers always on the peers' loop**, which saves two hand-offs per entry: 3 to 6% less CPU, but a paid median 0.5 to
  1.5 ms higher, since the hot leader shares its loop.
- **A generator that busy-polls**, so that no `send` wakes it: 15% cheaper sends for 6 more cores.
- **One log for all replicas of a node** (reasoned about). It could merge at most the node's three logs' syncs, two of
  which a busy node now defers, and would couple their truncation, compaction and failures.

## On rented two-core machines

Eight servers with TLS, `churn` at 25,000 attempts/s from 8 clients, and 667 background calls/s per server, before the
executor and the streams were rebuilt. The scheduler's counters give the hot leader's machine:

| Work | Cores | Unit cost |
|---|---|---|
| The network tunnel | 0.54 | 53 us for each of 10,300 packets/s. A server with 5,100 packets/s spent 0.41. |
| The leader's loop | 0.40 | Two thirds in the engine. It waited for a core for another 0.49. |
| Log threads and the kernel's workers | 0.33 | Alone, one sync costs 400 to 900 us of CPU, whether of 4 or of 64 KiB |
| The clients' loop, with two followers | 0.16 | |
| The compiler | 0.01 | |

TLS is under a tenth of the loops' samples. So the counts of packets and syncs matter, and copies do not. Direct I/O
made a sync about a fifth cheaper, within a wide spread, on these loop devices, and was left out as before (log.md).

### A busy leader's node sheds its other work

The old rule moved another leader only during a backlog of 10,000 calls, only if that leader was busy too, and never the
directory. The hot node also stayed in the quorums of its two other shards whenever it answered first.

A flag for "this node is hot" fails on one large machine, where every shard has 25,000 calls/s: all nodes would refuse
leadership, and stand late in every election. So each follower reports a number, the call rate of the other leaders on its
thread. A leader compares those: for its quorum, for its successor, and to decide whether leaving gains anything.

The wake-ups of the two other log threads fell from 1,146 to 445 a second (one run each). A first experiment switched the
reports off and on, and the directory then changed its leader 19 times during the bulk load, since every node looked idle from
outside and busy from inside. With constant reports it reached term 5 in a load of another size.

### What each mechanism gains

One build switched three mechanisms by the wall clock, every 3, 6 and 12 s, so that all combinations met the same machines.
Figures are medians of the one-second paid p99 in ms, off / on. The first column is the load above. The second has 15,000
attempts/s, 32 clients and 5,000 background calls/s per server; its audit is void, because the next run replaced the
cluster during it. The third is the one large machine at 50,000 attempts/s, in three runs, of which the last was saturated.

| Mechanism | Rented, 96 s | Rented, more background, 96 s | One machine, 39 s each |
|---|---|---|---|
| The busy node is deferred, by 20 ms | 106 / 90; disk work 0.28 / 0.25 cores | | 50 / 41; 20 / 18; 382 / 365 (6 ms / 20 ms) |
| Every deferred follower waits 20 ms | | 47 / 47; up to 0.04 cores less disk work | |
| Followers move to the clients' loop | 101 / 90 | 46 / 48 | 38 / 45; 20 / 18; 365 / 383 |
| Short time slices | 90 / 99 | 47 / 47 | 51 / 30; 17 / 21; 496 / 268 |

Differences of a tenth are noise. Replicas no longer move between loops, which removed a queue and two classes. The time
slices gain nothing on rented machines, and stay for the one machine, where two of these three runs and the earlier windows
favor them. The core reservation went too (scale-runs.md).

### Loops and intervals

| Loops | 16 clients, 25,000 attempts/s, two alternating runs: paid p50; p99 | 8 clients, 80,000 attempts/s, one run: paid/s |
|---|---|---|
| 1 | 20, 19; 64, 43 | 42,600 (audit void, as above) |
| **2** | 23, 20; 62, 46 | 48,200 |
| 3, which takes the peers' sockets off the executor's loop | | 34,800, with four times the steal |

The guess for three loops was that the tunnel preempts the thread that sends. The executor's loop waited no less.

These were switched within one run of 99 s, with relays, 320 clients and 45,000 attempts/s (off / on):

| Change | Paid p99 | Leader's cores; packets/s | Verdict |
|---|---|---|---|
| A batch interval of up to 8 ms, not 4 | 125 / 109 | 1.31 / 1.19; 6,100 / 5,000 | At saturation, 47,300 / 51,500 paid/s |
| Every deferral is 20 ms, and a commit is overdue at three medians | 120 / 110 | 1.25 / 1.20; 5,600 / 5,500 | The deferral is now four commit latencies, from 6 to 20 ms, which leaves a fast cluster as it was. That rule was not timed by itself. |
| Background threads at nice 10 | 114 / 115 | 1.24 / 1.25 | No gain here. Kept for the one machine (tail-latency.md). |

### What remains

At the full rate with 320 clients, the leader paid 48,700 orders/s and was saturated. It met the packet budget, at 6,200
a second, but used 1.32 cores: 0.70 in its loop, 0.31 in the tunnel, 0.24 for the disk, 0.03 in the compiler and under 0.01 in
the collector. The loop takes 6 us per call. Its profile is flat and fully compiled, and led by first accesses to memory. It
regains its core 2,600 times a second and allocates 1.4 KB per call, so allocating less is the next thing to try.

Load can still cause an election. With 2,000 unbatched clients and four busy loops on the leader's machine, its loop got a
tenth of a core, and the shard changed its leader once. A follower could lengthen its timeout by the gaps that it has recently
seen between the leader's frames.

## The loop

A `NodeLoop` reads all ready sockets, runs queued tasks, polls each replica that had input or is due, and flushes each
written connection once. It then blocks until the earliest deadline of its replicas.

| Option | Verdict |
|---|---|
| Poll and flush after each frame | One batch and one write per frame; no batching across connections |
| Netty's own loop, with a task for the poll and a timer for the deadline | A timer object is cancelled and allocated in most iterations, and the order of poll and flush is implicit |
| `ManualIoEventLoop` in our own `while` | Chosen: the deadline is the selector's timeout, and the iteration is four lines |
| Busy polling | On 2 cores it takes the core that the disk threads and the kernel need |

## One loop against several, and epoll against io_uring

Three clusters of three nodes ran side by side on one disk, twice per row. Per core, `churn` had 6,000 hot and 12,000
background calls/s. `sales` was offered 150,000, 225,000 and 375,000 calls/s; a figure near that is not the capacity.

| Cores | Loops | `churn` paid p50; p99 (ms) | Hot node's CPU | `sales` paid/s (thousands) | `sales` p50 (ms) |
|---|---|---|---|---|---|
| 1 | **1** | 4.0, 3.7; 14, 13 | 84%, 82% | 145, 154 | 17, 19 |
| 1 | 1, io_uring | 3.9, 4.0; 14, 14 | 83%, 83% | 158, 160, draining a backlog | 68, 34 |
| 1 | 2 | 4.0, 3.9; 13, 12 | 82%, 80% | 148, 149 | 17, 17 |
| 2 | 1 | 3.7, 3.7; 8.6, 7.9 | 105%, 100% | 230, 206 | 79, 103 |
| 2 | 1, io_uring | 3.9, 4.1; 8.8, 12 | 105%, 102% | 211, 215 | 81, 35 |
| 2 | **2** | 3.7, 4.0; 8.7, 8.4 | 116%, 111% | 227, 228 | 49, 43 |
| 4 | 1 | 7.1, 6.5; 18, 13 | 118%, 104% | 199, 170 | 91, 89 |
| 4 | **3** | 6.0, 6.3; 12, 14 | 145%, 145% | 249, 223 | 83, 85 |

On one core the choice does not matter. On two, a second loop costs a tenth of a core at light load and nothing in
latency, and pays near saturation: on the 8-node benchmark, one loop was 99% busy at only 20,000 attempts/s, with a paid
p50 of 10 ms, where two carried 40,000 at 8 to 9. On four, separate loops give about a quarter more. The defaults stay, and
`eventLoopCount` still selects either design.

io_uring (added in cf95aa5, removed in a5b755d) saved no CPU. The cost of a `send` is TCP processing and the receiver's
wake-up, not the system call. With Netty 4.2.21 a channel also stopped receiving once it had moved to another loop, so
only one loop could be measured, and three runs hung for a cause that was not found.
It was tried for sockets only, not for the log.

## The generator

It uses 3.8 cores for `churn` at 50,000 attempts/s, mostly in socket calls, and 2.7 to 3.1 for `sellout` at 1,000,000/s,
where the leader's loop is 62 to 69% busy. So 16 cores outlast one shard, and its cost per call was left alone. Higher
rates were not run.

## Sockets

Clients and peers share a port, so an accepted peer channel moves to the peer loop after its HELLO, while the dialer still
waits for the answer. A client socket is read once per iteration and a peer socket up to 16 times.

## Peer connections

One connection carries both directions. With one per direction, each TCP acknowledgement would be a packet of its own.
Either side may dial, so a restarted node is connected at once; if both did, both use that of the lower node ID.

Half-open connections are left to the kernel (`TCP_USER_TIMEOUT` of 3 s, and keep-alive when idle). Pings of our own
would add packets and a frame type, and elections do not wait for either. That
[failed behind a proxy](../bugs/network/dead-connection-behind-proxy.md), so nodes now acknowledge frames themselves.

## Disks

Each replica has one thread for each queue, so a checkpoint never delays the log and one shard's fsync never delays
another's. They are plain threads because an interrupt closes a `FileChannel`. A commit therefore costs each replica two
hand-offs.

## Collector

ZGC came first, because its pauses do not grow with the calls in flight: medians of 0.1 to 0.4 ms. Its barriers and
concurrent threads cost too much of 2 cores, and the serial collector replaced it (hot-path.md). The initial 512 MiB are
pre-touched, so that the first requests take no page faults.
