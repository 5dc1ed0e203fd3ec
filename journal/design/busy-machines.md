# Wallet shards on busy and stolen machines

## Problem

On the [tour day](../measurements/tour-day.md), wallet shards paid nothing for 14.6 and 38 s, and the hot leaders waited 250 to 1,000 ms for the rows of the same few
shards. These are the causes that the two runs' logs and usage samples show.

- **The slow shards were those on machines without idle time.** Of the shards that slow calls named most often, most had a leader whose busy and stolen time
  together exceeded 1.55 of two cores, against a median of 1.15. Their call rates were ordinary, and their speeds above the threshold for a transfer.
- **Stolen machines attracted the relaying.** The popular background events have eight ordinary relays each, and a node declined only if its own calls
  were many. A node whose leader had left because it was slow therefore accepted the clients of all that declined. Node 1 had 26,000 packets/s with 0.9 cores of steal.
- **Shard 141 was on nodes 141, 1 and 71.** Node 71 lost 1.1 cores to steal. When the zone of node 1 went down, each response that took over 240 ms deposed the leader. The
  same node then won the next election, and often stepped down before its first commit. The gap of 14.6 s in the other run has the same pattern and nodes.
- **Leaders did not return after the outage**, because only a quiet shard moved to its preferred replica.
- **The hot rate hardly matters to an ordinary server.** It used 0.95 cores in the first wave and 0.96 at the peak. Its packets are those of the background.

The first guess had been the hot shards' loans. In the [recalibrated simulator](cpu-model.md#rented-machines), an ordinary server's 6,700 packets/s divide as follows.

| With | Data | Bare acknowledgements |
|---|---|---|
| Background clients | 1,970 | 1,040 |
| Ordinary servers: loans 1,300, replication 850 | 2,180 | 890 |
| The sale's relays | 500 | 170 |

## Design

| Part | Rule |
|---|---|
| `Leader.lacksSuccessor` | If the followers that still responded could not commit without the leader, it waits 15 election timeouts for them instead of one. An arbiter likewise keeps its leader for five. |
| `MachineLoad` | Each node measures the part of the time in which its CPUs were running or stolen, and followers report it. |
| `UtilizationBalancer` | A leader predicts a follower's utilization with its own share added, scaled by their speeds. From 72% it moves for a gain of 5 points after 1 s, and from 50% for 10 points after 5 s. |
| `RelayContext.lacksSpareCpu` | At 78% utilization or 45% steal, a node of a large cluster declines to relay, except for a sale or more than 4 MiB/s. |
| `RelayRouter.isCongested` | At 78%, an ordinary node's leaders take the longer batches of a [congested node](congested-nodes.md). |
| `LinkRelay.answersSale` | A popular shard answers a sale through the sale's relay. It had used its own relays, each of which then sent the hot leader packets of its own. |
| `AckDelayer` | After a pause, a socket asks Linux to delay its next acknowledgement, so that data can carry it. |
| The generator's `Worker` | In a large cluster, a thread wakes once a millisecond. It had woken for each reply, and every 150 us. |

Utilization was chosen over counting loans as calls, because it also includes relaying, following, the compiler and steal. Nodes that share a machine
report the same value, so none of them moves.

## Measurements

The simulator with 84 ordinary and 36 reserved rented machines, the background at 1,000 calls/s per server, and 3% of the tour. The reserved machines were made
three times as fast, so that only the ordinary ones count. A zone loses power after 10 s. Cells are the median and the highest p99 of single seconds, in ms, for one seed.

| Build | Seconds 4 to 9: paid; background | Seconds 11 to 19: paid; background |
|---|---|---|
| Before | 198, 228; 398, 577 | 1,268, 1,584; 974, 1,847 |
| The elections, the balancer, and declining by utilization | 175, 210; 180, 230 | 337, 699; 395, 883 |
| And declining by steal, and delayed acknowledgements | 178, 208; 141, 170 | 497, 593; 439, 1,002 |
| And longer batches | 172, 224; 128, 167 | 424, 846; 389, 1,019 |

The outage's figures differ less among the last three rows than between seconds. The last change lowered the number of saturated servers from about four to one.

On a real kernel, `AckDelayer`'s socket option lowered the packets of 40 exchanges from 192 to 170 for loans, from 116 to 105 for 8 calls a second, and from 100 to 90 for 30.

## Not built

- **Hubs for the background.** If every client and ordinary server exchanged one packet per cycle with its own hub, and the hubs with each other, a server would have about 2,000 packets/s
  instead of 6,700 (an estimate). One level of relays gains nothing, as a client has only 8 calls a second for each shard. Two levels would add about 25 ms in each direction,
  and need the choice of healthy hubs and the detection of failures over three hops.
