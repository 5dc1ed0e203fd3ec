# Many sales at once

## Problem
A tour has 50 dates, with 640,000 purchase attempts/s in all and 120,000 on the hottest, or 1.09 M calls/s with their refunds. `isolate` gave each
partition a shard, three reserved nodes and 17 relays, one command at a time. That is 150 nodes for replicas alone, of 300. Nothing said whether the nodes
could carry a sale, or what a zone's loss would put on one survivor.

## Dates share shards
Only the chosen option was built. The packets are estimates: 590 clients and wallet shards, a cycle of 12 ms, and one round trip for each peer
that has anything for a hot shard in a cycle.

| Option | Hot shards | Packets/s at the relays, unless they merge shards | Verdict |
|---|---|---|---|
| A shard for each date, with several leaders on a node | 50 | About 2 M | A small date has about one call for each peer and cycle, so nothing is batched. Leaders on one node share a thread anyway, and each has its own log, fsyncs and links. |
| **Several dates on one shard** | 8 | About 0.8 M | Each leader is the configuration that was [measured](../measurements/headroom-on-real-servers.md), and a shard already queues its partitions fairly. |

The price is that a failover pauses up to 16 dates at once, and that a date which exceeds its rate delays its neighbors until it moves.

`SalePlanner` takes the fewest groups that stay within two thirds of a leader's capacity, and gives each date, the busiest first, to the least loaded group. Two thirds of the default
of 210,000 calls/s is the 80,000 attempts/s at which a leader used 1.07 cores; such a machine stalls from about 1.1.

## Room for a zone's loss
| Option | Verdict |
|---|---|
| Name each shard's successor, and plan for it | Not built. The follower that a commit does not need lags, so the logs decide an election, and not the order of the replicas. |
| Rebalance after the loss | Not built. The controller needs 3 s to miss a node, and may itself have been lost. |
| **Every follower has room for all that it follows from one zone** | No action is needed. A node follows two shards if their leaders are in different zones. |

The tour takes 19 nodes. If that packing overloads a node, shards of 4/9 are tried: three nodes then carry three leaders, 1.33 times one node's capacity instead of 1.

Shared shards are not rebuilt during an outage, unlike a single isolated one. Their copies would take nodes from the relays, which have just lost a third. Arbiters take the lost votes.
A lost leader's replacement becomes the preferred leader, since the follower that took over has no room for a second failure.

## Relays
The sales of one group have the same relays, so that a wallet shard or a client has one relay for all of them.

**What failed.** Groups of equal size, with the shards dealt in turn, put 126% on a relay with 84 reserved nodes, and 154% for 45 of the dates with 90: eight shards do not
divide among five groups. Groups now follow the loads, and the check passes from 87 nodes on.

| Reserved nodes | Groups | Computed load of the busiest relay after a zone's loss |
|---|---|---|
| 51 | 2 | 222% |
| 69 | 3 | 133% |
| 78 | 4 | 120% |
| 87 | 5 | At most 100% |

These figures rest on one observation: eight relays were near their limit for one leader with 320 clients. The controller does not know the number of clients, and the check is
pessimistic with fewer, or where relays merge the packets of several shards.

## Using the reserved nodes
The sections above describe the first packer, which [failed on real servers](../measurements/hot-nodes-in-a-tour.md). It assumed that a leader's cost is proportional to its calls, and left 71 of 90 reserved nodes to relay.
But a leader with 55,000 calls/s of several dates already uses about one core, and a relay's cost follows its peers more than its calls: 0.64 cores with 71 relays, and 0.66 with 61.

| Assumption | Before | Now |
|---|---|---|
| A leader's capacity, calls/s | 210,000 | 150,000 |
| A shard's share of it | 2/3, or 4/9 | Also 1/3, if that lowers the highest steady load by 0.05 |
| Nodes with replicas | As few as possible | Up to half of the reserved ones, and more only to avoid an overload or two leaders on one node |
| A leader's node | Also follows | Has no other replica. Two followers share a node if their leaders are in different zones. |
| Relays for one leader's capacity | 8, in the busiest group | 4, on average |
| The full tour on 90 reserved nodes | 8 shards on 19 nodes, and 5 groups of relays | 17 shards on 40 nodes, and 3 groups |

A wallet server's packets follow the groups, so they fall. The hottest date now exceeds the default capacity clearly, and needs `--force`.

**What failed.** Comparing layouts by their busiest relay chose 8 shards again, because the rounding of groups outweighed everything else. Comparing their peak loads did too, since two followers of small shards
have the peak of one larger shard. A fixed threshold of 0.6 for moves disturbed a tightly packed tour, so it now follows the median load.

## Wrong forecasts
An unannounced date joins a shared shard with room. That needs no new shard and changes no relay. `SaleBalancer` stores a measured rate that exceeds the expected one,
and decides on stored rates only. They never fall, so its moves cannot oscillate with the load. A backlog that drains for over 2 s raises a rate too; repeating `isolate` resets it.

## Results
`scripts/simulate tour 300`, seed 1, once: 90 reserved two-core and 210 one-core nodes, 52 dates at their full rates, and 66,000 other calls/s. Isolating 50 dates took 6.4 s of
simulated time. No call failed, each survivor led at most one shared shard, and the audit passed. Times are in ms.

| Step | Seconds | Paid/s | Paid p50; p99 | Longest gap: any date; any wallet shard | Busiest node: packets/s; CPU |
|---|---|---|---|---|---|
| The sale starts | 1 | 452,342 | 43; 128 | 86; 99 | 15,775; 87% |
| The hottest leader's zone loses power | 2 | 475,429 | 50; 347 | 269; 252 | 19,219; 88% |
| It stays lost | 1 | 478,343 | 47; 137 | 75; 85 | 17,828; 91% |
| It returns | 2 | 477,945 | 46; 121 | 74; 98 | 17,825; 88% |

The model's stalls do not depend on load, so it is optimistic about nodes with that many packets. The outage was too short for the controller to act.

The test's outage now lasts for about 35 s. `scripts/simulate tour 90 1 3` ran it once, with 14,300 paid orders/s and 27,000 other calls/s. No call failed, and the audit passed.

| Step | Paid p99, ms | Longest gap: any date; any wallet shard |
|---|---|---|
| The zone loses power | 306 | 254; 273 |
| The hottest leader restarts, once all shards have arbiters, about 7 s later | 134 | 168; 219 |
| 22 more seconds of the outage | 99 to 157 in each second | Not separated from the next step |
| The zone returns | 98 | 162; 188 |
| The spread is restored, 8 s later | 107 | 132; 123 |

No shared shard changed its leader at the return. A restarted survivor stops its shards until it has caught up, because each commit needs both remaining copies. That
probably explains a gap of 2 s in `scripts/simulate zone-loss 1000`, whose shard logs far more. Real servers add the start of the JVM.

Six real nodes with six general shards ran on four shared cores, once each:

| Command for 50 dates | Seconds |
|---|---|
| `isolate` on an idle cluster | 6.7 |
| `isolate --undo` | 12.1 |
| `isolate` during `bench tour` at 1,500 and 3,000 attempts/s. Both audits passed, but the paid p99 of a second reached 3.1 s, and the generator lagged. | 16.5; 23.0 |
| `restore` of 8 MB, while backups lacked the rates, so that each date got its own shard in turn | 77 |

A backup now lists the rates, and `restore` sends one command. The high p99 during the real moves was a lack of CPU time: seven JVMs were still compiling on four cores, and their warm-ups had
completed no call. These runs had 1,500 attempts/s and no warm-up, once each:

| Cores; compilers | `isolate`, s | Highest paid p99 of a second, ms: before; during the moves |
|---|---|---|
| Four; both | 24.3 | 790; 6,586 |
| Four; only the first | 10.9 | 110; 215 |
| Six; only the first | 7.5 | 67; 104 |

On 39 simulated nodes, the same moves
at 4,700 purchases/s kept every second's p99 at 102 ms or less.

## Limits
- A source shard moves one range at a time, so a cluster with few general shards takes longer.
- All nodes are assumed to have the same capacity, and all functions the same cost.
