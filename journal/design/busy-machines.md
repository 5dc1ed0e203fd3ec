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
| `UtilizationBalancer` | A leader predicts a follower's utilization with its own share added, scaled by their speeds. It moves for a gain of 5 points after 0.25 s from 80% if the follower has 15 points less steal, and after 1.5 s from 72%. From 50% it needs 10 points for 5 s. |
| `RelayContext.lacksSpareCpu` | At 78% utilization or 45% steal, a node of a large cluster declines to relay, except for a sale or more than 4 MiB/s. |
| `RelayRouter.isCongested` | At 78%, an ordinary node's leaders take the longer batches of a [congested node](congested-nodes.md). |
| `LinkRelay.answersSale` | A popular shard answers a sale through the sale's relay. It had used its own relays, each of which then sent the hot leader packets of its own. |
| `ShardLinks.sendWithCycle` | An owner's notice of contention to a sale leaves with its grants. |
| `AckDelayer` | After a pause, a socket asks Linux to delay its next acknowledgement, so that data can carry it. |
| The generator's `Worker` | In a large cluster, a thread wakes once a millisecond. It had woken for each reply, and every 150 us. |

Utilization was chosen over counting loans as calls, because it also includes relaying, following, the compiler and steal. Nodes that share a machine
report the same value, so none of them moves. A follower's report is up to 0.5 s older, though, so a rising load could pass the short confirmation without its condition on steal.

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

## On 100 real servers

7cdfd6cd had the first version, whose utilization was the median of 1.75 s and had to last for 1 s. It sold a third of the tour on 70 ordinary servers, and lost a zone for 25 s. The audit passed.

- The longest gap of a wallet shard was 220 ms, and that of a date 439. The busiest ordinary server had 8,900 packets/s before the fault, and the median one 5,500.
- The two-core generators, each with an archive worker, lagged by 1.5 s. So the run says nothing about the paid p99.
- Leaders moved about 0.7 times a second, in 4 to 80 ms. Some returned within 10 s, since steal moves: its correlation is 0.88 after 2 s, and 0.62 after 11.
- **The transfers were right, but late.** Three shards on machines with 1.1 to 1.4 stolen cores delayed calls by up to 1.6 s, for 1 to 2.7 s before they left. The delays ended 0.3 s after that.
  The utilization is now the mean of 0.75 s, and 80% needs one confirmation.
- A relay received 1.9 packets from its owners for each one that it sent them. The sizes of the extra ones suggested notices of contention. Sending those with the grants saved 6% of the packets between owners and relays in the simulator.

The simulator with moving steal, 69 ordinary servers, repeated fans and 21 s for each of three seeds. Cells are means of the seconds' p99, in ms.

| | Paid | Background | Transfers |
|---|---|---|---|
| The first version | 232; 400; 339 | 156; 258; 234 | 32; 41; 40 |
| The faster one | 230; 348; 260 | 139; 217; 169 | 29; 65; 58 |

## On 60 real servers

A build with the faster rule sold a fifth of the tour on 42 ordinary and 18 reserved servers, with four-core generators, and lost a zone at 50 s. These machines had little steal, 0.02 cores at the median,
so the run does not show what that rule gains. Both audits passed.

- The background's p99 was 65 ms, the longest gap of a wallet shard 262 ms, and the p99 of the generators' send lag 2.8 ms.
- Uniform background of 7,300 calls/s per server had a p99 of 104 ms for 20 s.
- The run was not valid, as it shed 217,000 calls before the fault. One hot shard had left a machine with 0.3 cores of steal for one that then lost 0.8. It stayed there for 24 s, while its recovered first node still
  reported the [speed of its transfer](slow-leaders.md#what-failed). After a transfer under load, that limit now lasts 15 s instead of ten minutes, and four times as long with each repetition. This has not run on real servers.

## What remains

`scripts/simulate rented-tour 120 1 3` ran once. No call failed, the audit passed, and the longest gap of a wallet shard was 1.3 s, at a survivor's restart. But while the zone was down,
the seconds' paid p99 was 350 to 1,700 ms, so the test's limit of 500 fails. Each shard then needs both remaining replicas, and the survivors carry 1.5 times the packets.
A leader can avoid a stolen machine then, but its commits cannot.

## What failed

Each row is one seed in the simulator. Latencies are paid p50/p99 in ms.

| Attempt | Without | With | Verdict |
|---|---|---|---|
| The leader dismisses a relay with 20 points more utilization than the median (4adb927a) | 99/282 | 96/252 | A second seed had 95/242 and 94/232, and a neighbor got all the dismissed relay's owners. On real servers, a relay with a whole core stolen never paused for over 16 ms. Removed. |
| An owner closes its batch at once for a sale's grants | 100/302 | 99/297 | 26% more disk tasks. A single event had 56/170 and 53/169. |
| Leaders that share relays close their batches at multiples of the interval | 88/212 | 87/210 | No gain. I had expected them to save the barrier's wait twice. |
| Their interval is 12 ms instead of 16 | 88/212 | 80/202 | About 25% more frames at the relays, which have the least room after a zone's loss |

Fans who try several dates add about 35 ms to the p99 (214 and 249). A call whose wallet is lent is first declined, and then asks again and waits. Letting
its first request wait would save it a round trip, and was not tried.

## Not built

- **Hubs for the background.** If every client and ordinary server exchanged one packet per cycle with its own hub, and the hubs with each other, a server would have about 2,000 packets/s
  instead of 6,700 (an estimate). One level of relays gains nothing, as a client has only 8 calls a second for each shard. Two levels would add about 25 ms in each direction,
  and need the choice of healthy hubs and the detection of failures over three hops.
