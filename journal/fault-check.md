# Checking the guarantees on real machines

## Problem

The simulator runs neither Netty, TLS, threads nor a real file system, and SIGKILL keeps the page cache, so nothing had
tested fsync. The check had to use only what clients send and receive, and to show that it can fail.

## The ticketing checker

| Option | Result |
|---|---|
| The benchmark's interval audit | Only reasoned about. It accepts two reads that are each possible but contradict each other, such as a sold seat followed by an uncharged wallet, and does not check which seats are best. |
| A dependency graph, as for list-append | Only reasoned about. Balances and free seats repeat, so a read does not identify its writer. |
| A search for a serial order against a sequential model | Chosen. It is exponential in concurrency, so a group has 250 requests from 6 workers, and a valid read or rejection is ordered at once without branching. No group of runs 1 to 4 reached the limit of 500,000 states. |

A ticketing write is retried until it has a result, since each open outcome multiplies the search. The price is that
workers pile up on an unavailable shard, so few calls run during a long outage. List-append defers half of its unknown
outcomes to the end of the run, which covers late effects.

Reviewing the list-append checker found one gap: only the simulator's workload checked that scheduled calls ran, so a
saved history could not show a lost one. `HistoryChecker` now does.

## Runs

Five 2-core VMs and a 4-core client on a tunnelled network with a round trip of at least 2 ms; TLS; 5 shards of 3
replicas, so every node leads one shard and follows two. Power loss drops unsynced writes. Log segments of 256 KiB, a
checkpoint interval and a result budget of 1 MiB kept checkpoints and spills frequent. Both workloads ran together.

| Run | Faults | Calls | Violations |
|---|---|---|---|
| 1, 215 s | Power loss of one node, and twice of all (once with slow disks); two-way and one-way partitions; a pause; restored, emptied, slow and full disks; clocks +2 days and -1 hour; packet loss and reordering | 557,165 | 0 |
| 2, 210 s | A destroyed and replaced machine; all disks full; full power loss with a slow, a partitioned and a restored node; the client confined to a minority; lost replies; rolling pauses; two power losses at once; a restart 2 days in the past | 724,648 | 0 |
| 3, 135 s | 41 random faults: power loss, pauses, partitions, slow disks | 381,646 | 0 |
| 4, 130 s | 40 range moves by `isolate` and its undo; a node down long enough to be replaced; full power loss; an emptied disk; partitions; a pause | 379,868 | 0 |
| Control, 22 s | The log's fsync removed; full power loss | 56,515 | 15,664 |

Runs 1 and 2 used 65482c0 plus the checker; run 3
and the control used 90687fc, and run 4 used 56fff63. After runs 1 to 4 every request got a result and `status` was
healthy with no operator action. It was also healthy after the control: only a client can see such a loss.

`bench churn` ran with default settings on 90687fc, with power loss of the hot leader. Each row is one run.

| Hot + background calls/s | Paid p99 per second before the fault | Gap | Shed | Audit |
|---|---|---|---|---|
| 4,000 + 4,000 | 35 to 67 ms | 284 ms | 0 | passed, 449,222 answers |
| 15,000 + 10,000 | 61 to 322 ms | 283 ms | 121,062, so the run is invalid as a benchmark | passed, 940,578 answers |

## Repetition on 492f4e7

The machine sizes, settings and workloads were the same, with the warm-up off. Run 6 continued on the data of run 5.

| Run | Faults | Calls | Violations |
|---|---|---|---|
| 5, 215 s | Those of run 1 | 693,640 | 0 |
| 6, 165 s | 44 completed `isolate` and undo commands, during: power loss of one node and of all; two-way and one-way partitions; a pause; three corrupted checkpoint manifests on one node; a rolling restart by SIGTERM, one node every 15 s | 623,695 | 0 |
| Control, 24 s | All five disks restored from copies 11 s old, which the fault model excludes | 35,640 | 8,487 |

After runs 5 and 6 every request got a result and `status` was healthy with no operator action. Two more `isolate`
commands failed while all nodes were down.

The control without fsync gave no verdict this time. After the power loss every replica reported a damaged log, so no
shard resumed, and the run was ended before the checker's recovery timeout. The restored disks replaced it. So the
repetition shows that the checker detects lost writes, but only the first control shows it for a missing fsync.

## Findings of runs 1 to 6

1. **Range moves multiply stored results.** After run 4, the shards that had exchanged a partition 20 times had 1,200
   to 1,900 result files and the others at most 35, and retries ran at 1,000 to 3,000/s for 15 s instead of over
   10,000/s. From the code: the source keeps its copies, the destination does not deduplicate, and the next move sends
   every copy, so their number follows the Fibonacci sequence. The copies are equal, so no answer is wrong. Fixed
   ([range-moves.md](range-moves.md)): after run 6, the home shard had at most 146 files and the other shards at most 98.
2. **A new leader is slow for 14 s** at the higher rate: as few as 4,050 paid orders/s against 11,400 before. It leads
   two shards, and its gradual recovery suggests JIT compilation on 2 cores, which was not profiled. A likelier cause is
   that both shards were led on one thread ([failover.md](failover.md)). This run was not repeated after that fix.
3. `status` said only "electing a leader" while a needed replica answered the operator but was cut off from its peers.
   It now points to the network.
4. A node whose clock preceded the certificates logged only "General OpenSslEngine problem". It now logs the root
   cause; the clock fault was not repeated after that change.
5. Nodes log no elections, so their logs do not explain a failover. A node now logs each term that it leads.

## Extending the check

| Gap | Method | Alternative, only reasoned about |
|---|---|---|
| HTTP | Two of seven clients use it, so one request's retries cross both transports | `HttpURLConnection` silently repeats a POST, which would turn an unknown outcome into `NOT_APPLIED` |
| Access; expired, future and conflicting IDs | One write in 30 is first sent invalid. The search omits that call, so any effect of it breaks the serial order | Checking only the error code misses a refusal that follows an execution |
| Overload | 20,000 workers on one list-append group | A benchmark beside the check: admission is per partition, so the checked calls would rarely be refused |
| A hot shard never waits | `check progress` compares the longest wait of each wallet shard's fans with the pause | A fixed limit depends on the machines |
| A control for fsync | A release that skips every file's fsync once a marker file exists, created 3 s before the power loss | Removing the log's fsync altogether was tried above, and can leave every log damaged |

## Runs on three clusters

Three clusters of seven 2-core VMs, each with a spare VM and an 8-core client, got the same faults at the same time.
Cluster A has 3 replicas, B has 5, and C has 3 with relays. TLS was on, and the round trip at least 2 ms.

| Run | Settings | Faults and commands |
|---|---|---|
| Faults, 275 s | Small segments, checkpoints, result budget and queues | Power loss of one node, and twice of all; two-way and one-way partitions; the clients in a minority; a pause; restored, emptied, slow and full disks; corrupted logs; corrupted result files; one clock +2 days; all clocks -1 hour and +15 s; packet loss and reordering; one machine replaced. B and C ran `deploy`, `isolate` and its undo throughout, with one jar that has its own classes. |
| Clocks, 22 s | The same; ticketing only | All clocks +2 days, a power loss, and the correction |
| Overload, 25 s | The same; 20,000 workers | A power loss and a partition |
| Progress, 20 s | Defaults; a warm-up of 12 s | Three nodes paused for 9 s, which stops three wallet shards. Not on B, whose every shard has a replica there. |
| Operations, 205 s | The same, with `bench churn` at 4,000 + 3,000 calls/s beside the check | A rolling restart by SIGTERM, with partitions, a pause, a slow and an emptied disk; `add-node`; `remove-node` of a running node, across a full power loss, and of a dead node; `deploy` and `isolate` throughout |
| Control, 20 s | Defaults, no warm-up | No fsync for 3 s, then a full power loss |

### 1353dd7

| Run | Calls on A, B, C | Violations |
|---|---|---|
| Faults | 711,750; 581,708; 521,825 | 0 |
| Overload | 449,396; 526,354; 613,318 | **A and C did not recover**; B did after 55 s |
| Clocks | 2,663; 43,431; 2,460 | 0 on B. A and C had still not recovered from the overload |
| Progress | | 0. Fans of paused shards waited 9.4 s, and the others at most 261 ms |
| Operations | 365,040; 289,339; 247,689, and 5.8 million audited answers | 0 |
| Control | 27,806; 23,546; 18,021 | 4,394; 4,368; 3,565 |

**The overload was self-sustaining.** Four minutes after the load, unrelated calls on A and C still timed out, and their
leaders kept changing. It recurred with default settings and no fault. The first guess, a full heap, was wrong: there was
no full collection. Stack samples showed the event loops in two linear searches of the lender, through a partition's
lent rows and through a row's waiters. Both had been assumed short and had thousands of elements, and each repeated
acquire searched again. da64024 replaced them with a sorted map and a hash set. On one machine the same load had shown
only a backlog of 25 s, from calls whose clients had timed out; since 31a11bc such a call borrows no further rows.

No simulation could show this, because code takes no simulated time. `ContentionCostTest` therefore instruments the
engine's bytecode, counts branches and returns, and drains a backlog of 1,000 and of 8,000 calls in one partition:

| Code | Steps per call at 1,000 | At 8,000 | Test (ratio below 1.5) |
|---|---|---|---|
| With the fix | 1,838 | 1,981 | passes |
| da64024 reverted | 32,444 | 249,402 | fails |
| Only the search of the waiters is linear (`scripts/mutate 'is searched for among'`) | 9,835 | 65,978 | fails |
| Only the search of the rows is linear (the same command) | 9,645 | 65,663 | fails |

It checks the cause and not the outage, and misses a loop inside the JDK that never calls the engine. Two options were only
reasoned about: a limit on real time, which depends on the machine, and charging the steps to the simulated clock, whose
verdict would depend on an assumed time per step.

### 65747bf

The round trip was at least 4 ms. C now had three reserved nodes in the first three runs, and its hot event was isolated
in the operations run, which also had one clock at +2 days. A node had one or two relays.

| Run | Calls on A, B, C | Violations |
|---|---|---|
| Faults | 562,459; 647,360; 631,619 | 0 |
| Overload | 816,322; 592,041; 742,437 | 0. New calls were answered within 3 s of the load's end |
| Clocks | 41,079; 38,210; 44,073 | 0 |
| Progress | | 0. Fans of paused shards waited 9.4 s, and the others at most 265 ms |
| Operations | 350,931; 262,825; 266,423, and 5.7 million audited answers | 0 |
| Refusals, 22 s | 100,989; 84,134; 99,931 | 0 |
| Control | 24,731; 21,657; 28,610 | 3,795; 4,390; 4,496 |

After each run but the control, every request got a result and `status` was healthy; after the overload, `status` was
read only after the clock run. 100 deploys and 266 `isolate` commands completed, and 25 failed with a refused
connection. With the application token, six administrative commands and six administrative routes were refused.

In the overload run calls now timed out, and only 5 ended with `OVERLOADED`, so it no longer tested refusals. The
refusal run was added for that: 2,000 list-append workers beside ticketing, while all disks were below
`minUsableDiskBytes` for 10 s. 40,474 calls ended with `OVERLOADED`. A second overload run was stopped before its verdict
to make time for it.

In both controls, a request on B also got no result after the restart. The cause was not examined, since lost fsyncs on
every replica are outside the fault model.

## Not checked on real machines

- Refusals by a full queue or by `rowMemoryBytes`, in numbers; fairness between connections; thousands of connections.
- That a scheduled call does not run early, and expiry after the real retention period.
- `cancelEvent`, `addSection`, schema changes, `recover`, automatic isolation, and the linearizability of export pages.
- Relay trees of two levels, and relays that switch on by load.
- `check progress` with 5 replicas, and a restored disk during a rolling restart.
- A peer with a wrong node secret or certificate; the TypeScript client.
