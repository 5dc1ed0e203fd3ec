# Partial reachability and connections

## Problem
Elections test only the links between a shard's replicas. One cut link between two leaders stopped their loans for good,
and clients that could not reach a leader waited while it kept leading. On 1,000 machines, the first loans also opened a
connection between every pair of nodes at once ([scale-runs.md](../measurements/scale-runs.md#1000-machines)), which `connectAllPeers` only
moved to the start.

## Routing instead of elections
Moving leadership was only reasoned about. A leader cannot tell whether it or a client is at fault, two cuts can leave no
replica that everybody reaches, and any client could depose it. So every case is solved by a detour.

**Between nodes.** A link that has been silent for 90 ms reports that. The node then pings the peer directly, and until the
pong arrives sends its frames through a neighbor. The detour needs no proof of a cut: if the peer is dead it does no harm, and
if it was paused, the pong ends it. Waiting for TCP to fail would take 3 s on each side.

**A missing connection is a cut link too.** Node IDs form rows of 32, and a node stays connected to its row and column, so
any other node is two hops away. The fourth detoured frame invites the target to connect. Each side has a budget of 20
handshakes a second. A budget at the sender alone would let 800 owners dial a new hot leader at once, and one at the
receiver alone would do the same when that leader writes to them.

**From a client.** A follower already holds a client's probe for 250 ms. If it still has a leader then, it offers to relay.
An administrator's client [takes that detour too](../bugs/network/export-has-no-detour.md), with the rights of its token.

**A transfer** deposed the leader as soon as its target raised the term. The target now first hears from a majority. With
three voters the leader completes one, so their transfers take no longer.

## Measurements
All are on simulated time, in `RelayScenarioTest` and `PreferredLeaderScenarioTest`. "Without" is the planted defect that
disables the mechanism.

| Fault | Without | With |
|---|---|---|
| The hot leader is cut from 1 or 5 of 8 nodes: slowest purchase, 6 seeds each | 596 of 5,520 unanswered in one run | 97 to 108 ms |
| From 10 of 40; from all but its followers | | 120 to 132 ms; 395 to 430 ms |
| From 40 of 70 | | 1.3 to 1.8 s |
| Four clients are cut from the leader: longest gap | No result in 1 s | 353 ms |
| The preferred leader returns on an address that the clients lack | No result in 1 s | 278 ms |
| It reaches one of four peers for 15 s: elections | 1 to 3 | 0 |
| The same, with the check of the majority: reads delayed, of 300, without and with backoff | 296 | At most 6 |
| 100 nodes, a sale starts and its leader crashes: most connections opened by a node in 1.15 s | Over 30, of 66 possible | 20 |

On 40 local processes, `churn` at 2,000 attempts/s lost its hot leader, paid no order for 55 ms, and passed its audit.
The closing of idle connections has no test.

## What failed
- **A client that took a follower's hint as proof of a live leader** broke nine of the client's tests. A hint can be stale,
  and the client then resent its calls to a slow leader. Hence the offer.
- **Trying only the two common neighbors** (eb2f965). If both were cut from the target, some loans never ended. The test had
  passed by the timing of its frames. Now a sender tries all its neighbors in turn, and every node on a path remembers it for the answer.

## What remains
- [large-clusters.md](../measurements/large-clusters.md) has the runs on separate machines, which changed these timeouts and budgets.
  Between nodes that are not connected, a loan takes twice the packets.
- A starting node opens its up to 62 neighbors' connections at once, and each neighbor probes its address.
- Replication and relayed calls take no detour; [leadership moves](../bugs/network/cut-follower-stays-behind.md) instead. A relay's first call to a leader that is not its neighbor waits for a handshake.
