# Warming up a node

## Problem

A stadium sells out in the first second, often on nodes that have just started, and a follower that takes over has
never run the functions. So a node runs `Application.createWarmUpCalls` through scratch nodes in its own process,
with real sockets, files, loans and, if configured, TLS. Calling the functions directly was rejected by reasoning: it
leaves the larger part of the path cold, and teaches the JIT types that production never has.

All figures are from nodes pinned to 2 cores of a machine at a load of 20 to 85 on 32 cores, **one run each** unless
stated. Counts and CPU times are fairly stable there; latencies show directions only. "The sale" is `onsale` on 3 nodes
at 20,000 hot and 20,000 background calls/s.

## The first design: 15 s before listening

| Warm-up | Calls made | Paid p99 of a 4 s on-sale (all three runs overloaded and invalid) |
|---|---|---|
| none | 0 | 3,520 ms |
| 3 s, the first guess | 14,000 | 2,090 ms |
| 10 s | 137,000 | 1,000 ms |

The serial collector in place of ZGC did not speed it up, nor did 32 concurrent rounds in place of 8. A short first
cluster, to put starting and stopping in the profiles, cut the methods discarded at the real start from 47 to 11.
With 15 s, the first seconds of a sale were still slow, and a restarted node stayed out of its shards that long.

## The cause was a backlog, not deoptimization

The guess was that real traffic took new branches and discarded compiled code. The logs showed at most a dozen
deoptimizations per node in the sale. C2 had simply not finished: it got 8 of the 15 s, and stayed at 90 to 100% through
the whole sale. Its one thread spent about 5 s on two compilations of `Executor.executeClientCall`, into which it inlined
functions, codecs and the row store, while every other method waited in profiling code.

| Change | C2 CPU time | Methods compiled | Deoptimizations |
|---|---|---|---|
| Old traffic, 30 s, default limits | 13.6 s, unfinished | 1,350 | 208 |
| The same with `InlineSmallCode=1000`, `FreqInlineSize=100` (**chosen**) | 7.7 s | 1,698 | 386 |
| New traffic, these limits, until the JIT is idle | 9.4 s | 1,810 | 209 |
| Also `PerMethodTrapLimit=1`, `PerBytecodeTrapLimit=1` | 7.8 s | 1,721 | 135 |
| Both trap limits 0 | 7.9 s | 1,593 | 43 |
| Both 0, and Agrona's `UnsafeApi` in `NativeMemory` | 7.0 s | 1,635 | 49 |

The steady state was compared as the replica loop's user time per call in `sales` at 150,000/s, on two nodes running
side by side. The inlining limits cost 4,310 against 4,160 ns, and with the cores swapped 4,630 against 4,570 ns: 1 to
4%. Trap limits of 0 cost 5,280 against 4,800 ns, too much for the few traps that remain; limits of 1 were not compared.
`UnsafeApi` saves a tenth of C2's time, which does not justify an `--add-opens` for every user of the test kit; its
steady state was not measured.

The load generator does use trap limits of 0. Its stub answers unlike a real node, and the limits cut its
deoptimizations at the start of a run from 14 to 1.

## In the background, until the JIT is idle

The real node starts first, and the scratch cluster runs beside it at nice 19. Real traffic and the compiler therefore
come first, and the real start is in the profiles without a second cluster. Meanwhile the replicas are a *last resort*:
they stand for election after all others and take no transfer. A cold replica that wins keeps leading; handing over to
the first warm node would pile all shards on it after a full restart.

The warm-up ends after 200,000 calls, once the compilers worked less than 150 ms during a second and 25,000 calls. That
took 14 to 20 s. A limit of 15 s cut it off at 65,000 calls on a busy machine, and at 60,000 on a node that rejoined a
running sale, so the limit is 60 s. Three nodes on 2 cores in all get 10 s, and `local start` takes 20 s; they make only
1,000 to 3,000 calls, which loads classes but leaves most code uncompiled.

The traffic comes from 24 clients in bursts of 1 to 32 rounds, with duplicates and three node restarts, and ticketing
sells events out to new fans. These were changed together, so their separate gains are unknown.

| The sale | Before | After |
|---|---|---|
| C2 CPU time of the hot leader in the first 3 s | 2,480 ms | 170 to 230 ms |
| Paid p99 in the first second | 283 ms | 29, 32 and 35 ms |
| Paid p99 in the second second | 245 ms | 10, 13 and 21 ms |

At 40,000 hot calls/s and a load of 49 and 64, the first second had a p99 of 72 and 69 ms, with 80 and 140 ms of C2
time. In the second run the loops were runnable but off the CPU for about half of each long stall, and no thread blocked
in the kernel. A quiet machine has to show whether anything of the start remains.

In `churn`, a follower that took over used 94 ms of C2 time in its first second, and kept the rate.

## The scratch cluster's garbage

For exactly 15 young collections after the warm-up, pauses were 4 to 7 ms instead of 2: presumably dead tenured objects
kept young ones alive until these were tenured too. `MaxTenuringThreshold=3` shortened that to three collections, but
the old generation then grew under load. One full collection after the warm-up (70 to 100 ms) gives 2 to 4 ms from the
start. A node that is allocating skips it.

## Rare branches first

On 3 nodes with 3 shards, a first sale was by then no slower than a second one. With 8 shards it was, so the logs of
`-Xlog:jit+compilation=debug,deoptimization=debug` were compared. Few methods were discarded, but they were those into which
the loan path is inlined.

| When | Branch that the profile lacked | Remedy in bf48f71 |
|---|---|---|
| The first 20 ms of a sale | A collision or growth of a map that is keyed by shard ID | As many shards as the real cluster, up to 12 |
| The first 80 ms | `LaneSelector` after an idle period | One wave with request IDs that are 5 s old |
| The warm-up's own shutdown | Netty's queues and timers | That cluster stops, and a second runs the steady traffic |
| An administrator's HTTP request | Netty's buffer types | One call in 8 is repeated over HTTP, beside health checks |
| A failover | Backlogs and lagging followers | The executors stall before each of the three restarts |

The following runs are from rented 8-core machines with 3 nodes of 2 cores, alternately. The first four rows have 8 shards.
The generator had only 2 cores, and its own p99 lag was 7 to 27 ms, so these latencies show no gain. "Before" is
651b742, or 7cd064d for HTTP. "After" is bf48f71 for `churn`, f3b769e for `onsale`, and about 0196fd9 for HTTP.

| Measure | Before | After |
|---|---|---|
| `churn` at 15,000/s: the busiest node's C2 time in the first second, ms | 157; 234; 203 | 7; 56; 19 |
| `onsale` at 60,000/s: the same | 298; 264; 130 | 101; 47; 66 |
| `onsale`: paid p99, ms | 79; 35; 33 | 43; 40; 50 |
| `--fault kill --queue 12000`: compiled methods discarded per node in that second | 1 to 12 | 0 to 6 |
| HTTP writes on 256 connections: calls in the first second | 18,539; 16,979; 16,792 | 51,716; 53,966; 59,598 |
| Their p99, ms (later seconds: 7 to 13) | 226; 170; 335 | 26; 41; 16 |

On 8 nodes alone, `onsale --fans 500000` had a paid p99 from the first request of 99 ms at 7cd064d, 33 ms at bf48f71 and
**21 ms** at 9ec78b6, **one run each**. The last also has other changes to the engine's threads. A second sale without a
restart had 37 and 28 ms, so the first is no longer the slower one. The audit's export had discarded the code that dispatches
frames, and cost each node 134 to 309 ms of C2 time in that second sale. So the first stage now exports every table too.
With that on 68fca53, one more run had **26 ms** in the first sale and 19 ms in the second, which cost 46 to 144 ms of C2 time.
In both of these last runs, no node spent more than 63 ms in C2 during the first sale's first second.

The price is a longer warm-up: 19 to 26 s instead of 13 to 17 s on those nodes, up to 36 s on the rented ones, and about the
limit of 60 s on one core.

**Relays.** The first attempt only set the relay settings of the three scratch nodes. It started no relay, because a relay
shares no shard with its root. A cluster that is large enough for relays now gets a stage on seven unreplicated nodes
(f3b769e). On 7 nodes of one core with relays forced on, the root discarded 2 methods instead of 11 in the first second, and its C2
time in three seconds fell from 225 to 82 ms; one run each. The warm-up took 63 s instead of 58.

**A lower priority for the compiler threads** (`-XX:CompilerThreadPriority=10`) doubled the warm-up to 43 and 49 s, and left
the paid p99 at 24 and 25 ms, against 15 and 20. It was dropped.

## Applications without warm-up calls

Such an application used to get no warm-up. The shop (`bench/tasks/shop.sh`) measures what that costs.

**Recorded calls** were rejected by reasoning: they succeed only on a copy of the real rows, put users' arguments in
another file, and do not exist for a new function. **Independent random arguments** would end at a function's first
lookup. So `CallGenerator` is feedback-directed: it keeps the named values of successful calls, and mutates them.

| Generator | Paid orders in 100,000 calls of the shop |
|---|---|
| Single calls, and bursts of 128 with one mutation (494d2b3) | 3,094 |
| Bursts for rarely successful functions, which were spent on cancelling absent orders | 5,044 |
| Bursts that double on success, which were spent on `addCredit` | 4,179 |
| The same, only for functions with fewer successes than the average (**chosen**) | 9,422 |

Each reached every rejection of the shop. The generator also reaches ticketing's checkouts and refunds.

| Paid p99 in the first second at 80,000 orders/s, ms | No warm-up | First generator |
|---|---|---|
| 8 nodes of 2 cores on an idle machine, after a restart, alternately | 812; 759; 951 | no result; 30.3; 25.5 |
| 1 node with 8 shards, after a restart, one run | 228 | 8.2 |
| The same after a deploy, whose warm-up took under 4 s | not measured | 8.9 |

With the chosen generator (a598e98), those 8 nodes had **34.8, 24.6 and 31.6 ms** after a restart, and **17.6, 16.7 and
16.0 ms** after a deploy, alternately. So tripling the paid orders gained nothing measurable, and a restart misses the
target of 25 ms. The difference is unexplained. After a deploy, the engine has also run ticketing's warm-up and the real
load, and its peer connections may be open already. The next experiment is a restart with `connectAllPeers=1`.

In the run without a result, the first `local start`, still with ticketing, or the start of the deploy printed nothing for
170 s. Its logs were not kept. Six more runs, and twenty starts of 8 nodes with `warmUpMs=1`, did not reproduce it.

**Isolation.** A generated argument can make a function run for ever. The watchdog would have quarantined that function
in the real cluster, and then halted the node, again at every start. Scratch threads now form a `ScratchThreadGroup`, which
a thread's budget looks up once, so real calls pay nothing. The scratch nodes' rows are limited to 384 MiB.

**The rebuilt request path.** On 5 nodes, a first sale of the shop discarded 14 compiled methods in all, in the answer
scheduler's rate limit, the leaf index, the result generations, the crowd detector and Netty. No trap was in the loans. Relays
now run in every cluster with more nodes than replicas, so the steady stage uses them, in place of a short stage of their
own. That change's own gain was not measured.

**What a jar costs.** In `shop-sales`, the monitor took about 3% of the leader's time, mostly in a thread-local's slow path
that only the benchmark's thread class took. The inserted guards were not among the costly frames. The real cost of an
untuned application was the missing `alsoAccesses` hint: 31% of the time went to the cache misses of the account lookup.
Inferring the hint from an argument's name was built and dropped, because the engine now learns it from executions.

## Early grants and relay sessions

The guess about peer connections was wrong: up to 32 nodes are always connected. The deoptimization logs showed two other gaps.

| Gap | Remedy in b4e9512 |
|---|---|
| A shard asks for early grants from 20,000 borrowed rows/s. The shop's scratch cluster never reached that, so every owner discarded its loan path in the sale's first 50 ms. | Scratch nodes set `hotBorrowerRowsPerSecond` to 1,000. |
| Relay sessions were opened only before the JIT began to profile, so every relay discarded its path at the first frame. | The relayed stage restarts two nodes. |

That commit also made half of the generated bursts vary a single component, as a crowd does. The generator then needed a
median of 58,000 calls instead of 25,000 to reach ticketing's checkout and refund (six runs each), so 727ed4c removed it.

After a restart of 8 nodes, the shop's paid p99 in the first second was **6.2, 10.0 and 7.7 ms** at 727ed4c, after warm-ups of 18
to 25 s. One run before b4e9512, on a shared machine, already had 17 ms, so much of the gain is from other changes.

The goal of no deoptimization was **missed**. All nodes together had 33, 39 and 32 traps in that second, mostly in the row
store's trie, and none in the classes of loans or relays. One run had two in the shard links. Ticketing's `churn` had
none in the store, loans, links or relays, and a few in the event loop (one run).

## The limit

On real two-core servers, the limit of 60 s ended 18 of 62 warm-ups. It is now 120 s ([sale-start.md](sale-start.md)).

## Open

- A node that is never idle after a deploy compiles the new version only through real calls.
- Generated lists have at most three elements, and a cancellation seldom follows its order.
- Up to 3 methods per node are still discarded in a sale's first second, such as at a lost compare-and-set in a queue.
- Range moves and results that are read from disk are not rehearsed on purpose.
- With the JDK's AOT cache, one warm-up took 17 s against 16 s without: it saves class loading, but not C2's work.
