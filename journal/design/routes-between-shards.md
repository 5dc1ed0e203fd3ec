# Which routes between shards have a measured gain

**Problem.** `LinkRelay.sendFrame` chooses among seven routes. A review asked to delete those without a gain. This entry collects the existing measurements; none was repeated.

| Route | Evidence | Verdict |
|---|---|---|
| Direct | The default | Kept |
| A busy source's relay, and a busy target's return relay | They are the two directions of one path. With relays for calls and link frames, a two-core leader paid 19,300 to 21,000 orders/s instead of 2,800 ([runs](../measurements/scale-runs.md#batch-intervals-and-relay-trees)). The link frames' part was not isolated, but 250 owners at 62 cycles a second would be 31,000 packets/s, and a server stalls from about 8,000. | Kept |
| Gathered to a busy target | The last hop of that path, for an owner that is itself the relay. The relays' rounds, with a single write, lowered the p99 from 170 to 102 ms ([loan-cycle.md](loan-cycle.md#on-real-machines)). This case was not measured alone. | Kept: it is one branch, and would otherwise send a packet outside the round |
| Merged through the grid | Goodput per server rose from 3,990 to 4,270 and from 4,210 to 4,470, in single runs with saturated generators ([large-clusters.md](../measurements/large-clusters.md#when-every-node-is-busy)). It is also the signal for [pacing](congested-nodes.md), which halved the simulated packets. | Kept, on the weakest evidence. A comparison with unsaturated generators is still missing. |
| An intermediary, without a connection | 100 simulated nodes opened 20 connections each instead of over 30, when a sale started and its leader crashed ([reachability.md](reachability.md#measurements)). | Kept |
| An intermediary, around a suspected connection | A leader that was cut from 1 or 5 of 8 nodes answered within 108 ms. Without the route, 596 of 5,520 purchases had no answer. | Kept: it is needed for availability |

No route was deleted.
