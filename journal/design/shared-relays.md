# Relays that several hot shards share

## Problem

On the tour day, 250 owners and 320 clients each exchange a frame per cycle with every hot shard. At 62 cycles a second that is
70,000 packets/s for each shard, whatever its load. Fifty shards would need 3.5 M packets/s, or 12,000 on every server, and a
server stalls from about 8,000. Fewer relays for a lukewarm date only concentrate its 570 peers.

So hot shards must share their relays, and a relay must merge their packets. Sharing alone gains nothing: the leaders' cycles are
out of phase, and a relay forwarded each packet at once.

## Design

| Part | Rule |
|---|---|
| `CycleBarrier` | A relay holds the packets of its leaders until each has sent one, or 1.25 of their longest interval has passed since the last release. |
| `SharedBursts` | While a client sends several shards' calls through one relay, a burst waits for the relay's next answer, for at most two intervals. |
| `RelaySelector` | A node that has replicas of several sales sends link frames through the relays of the one whose calls it gets. |

The barrier is at the relay's input, so the [rounds](loan-cycle.md) that follow it are unchanged: to them, the leaders are in phase.
An owner gets all borrowers' acquires in one packet, and so logs them in one batch. A single leader never waits, and neither does one
whose interval is below 4 ms, as on one machine.

## Measurements

The simulator with its CPU model, at 45 us per packet: 60 ordinary servers with 333 background calls/s each, 4 relays and 72 clients.
So a relay has the 15 owners and 18 clients that it has on the full cluster. Frames that a socket sends at one instant were given one
latency, so that they share a packet. Each row is the second second of one seed. Latencies are paid p50/p99 in ms.

| Hot shards; attempts/s in all | Build | Relay's packets/s; CPU | An owner's packets/s with relays; disk tasks/s | Latency |
|---|---|---|---|---|
| 1; 19,000 | Before | 5,320; 26% | 152; 330 | 46/87 |
| 3; 57,000 | Before | 14,350; 69% | 410; 339 | 51/92 |
| | The barrier | 8,340; 42% | 174; 339 | 58/101 |
| | And the clients' shared bursts | 6,230; 32% | 161; 335 | 61/107 |
| 8; 57,000 | Before | 19,930; saturated | 573; 342 | 64/161 |
| | The barrier | 12,640; 64% | 173; 338 | 62/169 |
| | And the clients' shared bursts | 7,580; 41% | 164; 340 | 65/162 |

An owner's cost no longer depends on the number of hot shards. Its disk tasks never did, because its own batch interval limits them. A relay
still has about 250 packets/s for each leader. The price is 10 ms of the median. The p99 is that of the model's stalls of up to 100 ms.

At the tour's size, with 225 ordinary servers, 8 hot shards of 80,000 attempts/s each, 3 groups of 17 relays, 320 clients and 150,000 background calls/s,
the third second had a paid p50/p99 of 63/140, and the worst shard a p99 of 166. All connections were open, as those of announced sales are on real servers.

| Role | Packets/s | CPU | Disk tasks/s |
|---|---|---|---|
| Ordinary server | 3,530, of which 680 with relays | 21% | 347 |
| Relay | 7,500 | 37%, and at most 46% | 0 |
| Hot leader | 2,640 | 43% | 246 |

The model counts no bare TCP acknowledgements, and charges 2 us for a call. So the relays have the least room, and more groups are what gives them some.
Without those connections a relay had 9,100 packets/s, and one 83% of its CPU, while the frames still took the grid.

## Wallets that several dates need

Four hot shards on the smaller cluster, at 57,000 attempts/s in all.

| Fans | Latency | Relay's packets/s |
|---|---|---|
| 2 million, chosen uniformly | 60/124 | 7,030 |
| 20,000, so that each wallet is lent four times a second | 67/146 | 7,330 |
| Every fan tries two dates at the same instant | 81/170 | 7,170 |
| Four dates | 120/235 | 7,390 |
| The same without early grants | 133/261 | 7,130 |

No call failed, and no cost grew. Each further date waits about 40 ms for the wallet: the borrower's batch, its commit, the relay's cycle and
the owner's commit. Only the last could be saved, by granting a returned row early, which the [fence](early-grants.md) forbids. So nothing was changed.
The `tour` workload repeats half of its fans within a second, which is less contention than the second row.

The 200 ms hold of [uncontended grants](loans-from-several-owners.md) concerns only calls with several owners. With two wallets per order, it made no
difference against 50 ms: 59/112 and 55/99 against 58/109 and 59/108 in two seconds, and 64/135 and 67/135 against 64/145 and 63/138 with 20,000 fans.
That model's leaders were not saturated, which is the case that it was added for.

## A failed or overloaded hot leader

**A kill.** Seven local nodes sold 8 dates from two shards through shared relays. Some paid orders took up to 530 ms after a leader's kill, and the barrier was suspected.
But the relays' timestamps showed that the successor answered their probes 90 to 130 ms after its election if its JVM had never led, and after 7 ms otherwise. Those runs had `warmUpMs=0`.

| The successor | Slowest paid order in each run, ms |
|---|---|
| Has never led, and had no warm-up | 315; 532; 387 |
| Has led before | 91; 132 |
| Has never led, and had 14 s of warm-up | 95; 113 |

**Overload.** On 39 simulated nodes with 20,000 fans, all CPU costs of the hottest leader were multiplied. These are the last second's figures of one seed.

| Factor | Share of its load that it completes | Its paid p99, ms | That of the other shards' dates |
|---|---|---|---|
| 1 | All | 45 | 58 |
| 16 | All | 649 | 117 |
| 32 | 39% | 3,209 | 159 |
| 64 | 12% | 6,934 | 1,197, and rising |

So a backlog of calls alone does not spread, as those calls hold no wallets. A node that cannot even keep up with its packets probably holds each wallet for longer and longer.
Nothing bounds that but a transfer of leadership, since an owner never takes a row back on a timeout.

## What failed

The client first counted any call on the relay's connection as another shard's. A relay in a small cluster also leads a shard, whose direct
calls then delayed the hot shard's bursts, and `CrowdTest` had 12 errors after its overload.

## Options that were only reasoned about

- **A packet budget for each loop**, whose sockets take turns. It needs no knowledge of relays, but on one machine it would delay frames
  where packets are cheap, and it would spread one round's answers over a whole cycle.
- **A fixed tick at the relay's output.** The rounds for owners and clients would each need its time, on two threads.
- **The grid instead of relays.** Each node then writes to 40 neighbors per cycle, which is 5,000 packets/s on every ordinary server.
