# Placement, popular events and the defaults at scale

## Problem

On 1,000 machines the standard background saturated the servers of its most popular events, and five machines with adjacent
IDs then failed. Shard n was on nodes n to n + 2, so several shards lost their majority ([scale-runs.md](../measurements/scale-runs.md#1000-machines)).

## The initial layout

A shard's nodes are its *copyset*, and a node's *scatter width* is the number of nodes with which it shares a shard. Few
copysets make a loss rare, as [this summary](http://hackingdistributed.com/2014/02/14/chainsets/) of the Copysets paper
explains. Raft stops with two of three nodes, so pairs count here: two random failures stop a shard with a probability of
width / (nodes - 1).

The table is computed for 300 nodes and 300 shards, with 100,000 samples of five random nodes.

| Offsets of the replicas | Copysets | Width | Any shard stops: 2 random failures; 5 | Shards stopped by 5 adjacent IDs; by 30 | By one shard's three nodes |
|---|---|---|---|---|---|
| 0, 1, 2 (b3c411d) | 300 | 4 | 1.3%; 12.7% | 5, of which 3 lose every copy; 30 | 3 |
| 0, 100, 200: disjoint groups | 100 | 2 | 0.7%; 6.5% | 0; 0 | 3, and all lose every copy |
| 0, 101, 202: a stride | 300 | 4 | 1.3%; 12.6% | 0; 0 | 3 |
| Random permutations | 300 | 6.0 | 2.0%; 18.4% | 0.15; 7.6 | 1.01 |
| **0, 100, 199: distinct differences** | 300 | 6 | 2.0%; 18.4% | 0; 0 | **1** |

With 999 nodes the probabilities are 0.3 times these. The *mean* number of shards that five random failures stop is 0.20 in
every row: a narrow layout stops shards more rarely, but several at once.

The last row was chosen, although independent failures stop some shard half again as often as before. The failures that we saw
were not independent. Load follows a hot shard's leadership through its three nodes, and only distinct differences leave every
other shard a majority outside them. They also give a node that inherits the hot shard two successors for its own shard, neither
of which replicates the hot one. In disjoint groups its only choice would be the hot shard's last follower. Only the first and
the last row were built. The first remains for released and small clusters.

In `scripts/simulate scale 40`, destroying five adjacent nodes leaves 1,760 of 2,280 purchases/s with the old layout, and
all with the new one. Hashing puts the wallets of every sale on all shards, so any stopped shard costs buyers.

- **The configuration stores the offsets**, not a version of the algorithm, so the selection can change without another migration.
  A file without them means consecutive nodes. The released fixtures have three nodes, where both layouts are equal, so eight
  nodes were also created with b3c411d and upgraded, and one was emptied. Their layout and all 24 wallets were kept.
- **Unequal zones.** With three zones and 301 nodes, the zones' rotation breaks at the end of the ring, and about a third of the
  shards span that point under wide offsets, against two under consecutive ones. The selector then keeps the consecutive layout,
  whose adjacent IDs are in different zones anyway.
- **Elections are unchanged.** A delay for busy followers was only reasoned about. It would add 10 to 40 ms to every failover
  of a uniformly busy cluster. The busy follower is usually the deferred one and loses by its log, and otherwise hands
  the shard on after half a second.

## Popular events

70% of the standard background goes to events, so the first three get 9,600, 5,100 and 3,600 calls/s. Nothing reacted to them:

| Cause | Change |
|---|---|
| A partition was hot, and a node shed its other work, from 10,000 calls/s | Both start at 3,000, the round trips that one core affords |
| Utilization was that of the process. On rented two-core servers it used 0.40 to 0.54 of 0.93 to 1.09 busy cores. | The machine's utilization counts too, except in a local cluster |
| Isolation waited 45 s, and needed other load on the node, even with reserved nodes idle | A move that surely gains waits 2 s |
| It would have chosen the idle nodes of an announced sale, whose relays also served every other shard | Those nodes are excluded, and vacated if the sale is announced later |

The slow path remains for a move between equal nodes, which only separates the partition from its shard. On real local processes
a move cost a sale of 100,000 calls/s one second with a p99 of 334 ms, although its pause was 27 ms. That is too much to pay for an
uncertain gain. The move started 2.9 s into the sale. Vacating the three nodes for a later `isolate` took 10 s, with two such seconds
(457 and 383 ms), and the audit passed. That was one run, with C1 only, on a shared machine.

On 100 simulated nodes, 18 of them reserved, the three events moved in the sixth second, and the busiest node fell from 79 to 51% of its CPU.

**What failed.** With the lower threshold, the directory's leader of a local cluster moved four times in 18 s, and each new controller
restarts the timers of repair. A simulated load around the threshold reproduces that, so a load now competes down to half the threshold.
A later local run still had one such pair of moves, whose cause is unknown.

## The simulator at 1,000 nodes

The scenario of `scripts/simulate scale 1000`, seed 1, with the product of 85e97afc: 960 one-core and 40 reserved two-core nodes, 57,000
purchases/s with their refunds, and 200,000 background calls/s from 64 clients. A simulated second takes over a minute, so the steps are short.

| Step | Seconds | Paid/s | Paid p50; p99, ms | Background/s | Its p99 | Errors | Elections | Isolated events |
|---|---|---|---|---|---|---|---|---|
| The sale starts | 1 | 55,324 | 31; 142 | 199,021 | 42 | 0 | 0 | 1 |
| Popular events move | 5 | 57,106 | 30; 142 | 199,969 | 47 | 0 | 3 | 4 |
| Steady | 1 | 56,738 | 28; 89 | 200,301 | 47 | 0 | 0 | 4 |
| The hot leader is killed | 1 | 56,396 | 29; 115 | 199,762 | 50 | 0 | 2 | 4 |
| One node is 7 times slower | 1 | 57,330 | 28; 139 | 200,360 | 51 | 0 | 0 | 4 |
| All 960 are, at 3 times the background | 2 | 52,069 | 124; 784 | 395,940 | 1,489 | 2,819 | 0 | 4 |

**The recovery, the loss of adjacent nodes and the audit have no result at this size.** The overload took about ten minutes to simulate. Three
of four stack samples were in clients that polled all their backlogged routes after each input, which a86eee5c has since changed.

On 200 nodes (568b15e5) all steps ran, and the audit passed. In the third second after the overload, the p99s were back at 58 and 53 ms.
**One call was then 1,098 ms old, which misses the test's limit of 500.** The oldest was 536 and 148 ms old in the next two seconds. The
cause was [found later](../bugs/network/detours-lose-frames.md). On 40 nodes every check passes.

**A wrong guess.** A crash of the hot leader cost 200 ms in half of the seeds, which looked like a relay's timeout. It was the
simulator: the close of a connection bypassed the CPU's queue, overtook the leader's last frame, and that frame revived the leader.
The second with the crash then fell from a p99 of 242 ms to 49 ms on 40 nodes.

## Defaults for 300 servers and 400 GB

| Option of the earlier run | Why it is no longer needed |
|---|---|
| `batchIntervalUs`, `connectAllPeers` | The interval follows the commit latency, and nodes connect through a grid |
| `maxQueuedBytes` | With credits, a backlog waits at the clients and relays |
| `rowMemoryBytes` | 1,360 MB of history took 1,330 MB of row memory. On 274 unreserved servers, four replicas are then 5.71 GB, and a repair may fill about 6.0. Below about 262 servers nothing would be repaired. |
| `balanceDelayMs` | Sizes count only when stable, and no shard reaches 1.5 times another |
| `isolationDelayMs` | A popular event's shard has about 600 other calls/s, less than the 1,500 that justify a move between equal nodes |

The same history took 1,235 MiB of disk. By arithmetic, four replicas, their logs and a second checkpoint leave about 0.7 GB of an 8 GiB disk,
and nothing if all four logs are at their longest. Repair ignored disks, and now prefers a node with 2.5 times the replica's size free.

On 24 rented unreserved servers with this much data each and default settings, a destroyed server's three replicas were rebuilt in 39 s during
`churn`, and nothing else moved. Two of the receiving nodes were inspected: they kept at least 603 MiB of memory, and used 5.4 GiB of a larger disk.

No setting was removed. Each has an effect, and the two that no test sets, `hotCallsPerSecond` and `isolationDelayMs`, are released.

## What remains

- Relays bound a leader's senders, but not its packets below saturation. On 200 nodes, before its move, the first event's leader had 13,000 a
  second and used 81% of its core with 14 relays. With 4 it used 48%, but a relay then had 12,700. A real one-core server stalls from
  about 6,000. The model's stalls do not depend on load, so it is too optimistic about events that stay on one core.
- A slow node keeps leading while it sends heartbeats. At ten times slower, its shard's 1% of the wallets raised the paid p99 of 100 nodes to 374 ms.
  Utilization cannot be the signal, because checkpoints and the compiler also fill a core.
- A lost node remains a relay candidate until it is removed. Senders skip it, whereas dropping it would reassign relays during a sale.
- Repair does not keep IDs apart, and nodes that are added fill up by count.
