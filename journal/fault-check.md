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

These runs do not test that a shard never waits or aborts, the time of scheduled calls, access control or sustained overload.

## Findings

1. **Range moves multiply stored results.** After run 4, the shards that had exchanged a partition 20 times had 1,200
   to 1,900 result files and the others at most 35, and retries ran at 1,000 to 3,000/s for 15 s instead of over
   10,000/s. From the code: the source keeps its copies, the destination does not deduplicate, and the next move sends
   every copy, so their number follows the Fibonacci sequence. The copies are equal, so no answer is wrong. Fixed
   ([range-moves.md](range-moves.md)): after run 6, the home shard had at most 146 files and the other shards at most 98.
2. **A new leader is slow for 14 s** at the higher rate: as few as 4,050 paid orders/s against 11,400 before. It leads
   two shards, and its gradual recovery suggests JIT compilation on 2 cores, which was not profiled. Open.
3. `status` said only "electing a leader" while a needed replica answered the operator but was cut off from its peers.
   It now points to the network.
4. A node whose clock preceded the certificates logged only "General OpenSslEngine problem". It now logs the root
   cause; the clock fault was not repeated after that change.
5. Nodes log no elections, so their logs do not explain a failover. A node now logs each term that it leads.

Not checked in these runs: data shards of 5 replicas, corrupted logs, a wrong clock on a majority, the HTTP API, relays, `deploy`,
`add-node`, `remove-node` and rolling restarts with the warm-up on.
