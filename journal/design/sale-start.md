# The first seconds of a sale on real servers

## Problem

In [the last real runs](../measurements/headroom-on-real-servers.md), the steady paid p99 was 64 to 132 ms. But the first seconds built a backlog of 1.5 s,
which set the p99 of both runs. The guess was that the warm-up misses the paths of a relayed leader.

## What the real runs' profiles and counters show

| Finding | Evidence | Remedy |
|---|---|---|
| The first run's leader had a slow host | Its steal rose from 0.05 to 0.6 cores with the first calls. It decided 74,000 and 104,000 calls in its first two seconds, of 137,000 offered. Its successor had no steal, and drained the backlog at 184,000/s. | None. It handed over after 2.4 s. |
| The second run's leader had no spare capacity | At 205,000 calls/s its loop was 100% busy. A call took 5.3 us in the first 6 s, and 4.6 afterwards. | Less CPU time per call |
| C2 took a quarter of a core for 2.5 s, on machines that stall from 1.1 cores | 118 to 143 samples of 5 ms on each of three leaders | The next two rows |
| 28 of 62 warm-ups ended before the JIT was idle | 18 at the limit of 60 s, the worst after 62,000 calls; 10 at the limit of disk space | A limit of 120 s, and less retained log |
| `isolate` discarded the code of the links | [Local traces](../measurements/one-machine-tail.md) | The warm-up isolates a partition |
| The first calls waited for rows, not for the executor | The first slow call was queued for 21 ms and parked for 239 | The links open before the sale |
| The other processes were cold too | In the first second, an ordinary server took 0.57 cores instead of 0.46, and a generator 1.2 instead of 0.7. The generators lagged by 25 and 75 ms. | For servers, the warm-up's rows above |

## The JIT, locally

Six TLS nodes with 40 unreplicated shards, an isolated event and 160 clients shared four cores, so only the leader's counts are meaningful.
One run each; the first had five nodes and 64 shards.

| Warm-up | C2 in the first second, ms | Methods discarded in the first 2 s |
|---|---|---|
| Ended by its limit after 30,000 to 50,000 calls | 458 | 20 |
| Complete, with an isolation | 102 | 4 |

A complete warm-up took 33 s of C2 time for 5,600 compilations, and C2 has one thread on two cores. So a slow machine cannot finish in 60 s.

Of the last four, `HotKeyDetector` never had a cold table in the warm-up, so its tables now start cold. `BatchPacer` and `RelaySelector` branch on 32 owners and
on an announced sale. A scratch cluster with those would need over 500 MiB, so these methods are no longer inlined, and discard only themselves.

## Opening the links

The sale's TCP connections were already opened in advance, but its links were not. A first segment goes to the preferred replica with an unknown term, with probes to
the other two, and is repeated after the answer. So each of 300 links took two round trips and five frames, with timeouts of 30 ms that had no sample yet.
From 32 shards on, a sale's leader now probes each owner once, 100 a second (`HistoryProber`). An owner's next leader probes back, since it has logged that peer.

With 32 simulated nodes, the first 200 purchases took 10 ms instead of 15, and later ones 8.

## A second real run

be72cad2 had the lineage in its warm-up, but none of the changes above. It ran on 14 ordinary servers with 24 replicas each, and 14 reserved ones. Its leader had no
backlog, at 0.75 busy cores. The paid p99 was 250 and 179 ms in the first two seconds, and about 103 afterwards. A second crowd, after a pause of 25 s, began with 138 and 117.

| Finding | Evidence | Remedy |
|---|---|---|
| The ordinary servers were the slow part of the first second | The background p99 was 332 ms, and that of rejections, which need no owner, only 80 | The next row |
| Each of their replicas mapped 8 MiB in that second | The prefaulter had as many samples as the event loop, and 197 MiB were allocated. Fresh guest memory costs 4 ms per MiB. | The next table |
| The leader discarded `runSlice`, `runRound` and the follower's deferral | They have branches for a full batch, which the warm-up never had. That is inferred: the log had no traps. | Three bursts with slow disks |

The profile does not say who asked for the memory, so both candidates changed.

| Allocation | Before | Now |
|---|---|---|
| The first IDs after an idle period are ahead of the estimated present, and open a second generation of results | 4 MiB, and the next spare at once | 256 KiB. A spare is mapped when an open generation is half full. |
| Equal shards reach the end of their row chunks together | The chunks doubled, so 4 MiB of rows mapped 8 more | 2 MiB, or an eighth of all chunks |

Locally, with three replicas of 48 shards and a quarter of the rate, the leader then spent 33 ms in C2 during the first second. It discarded four small methods, and no other node more than two.

## A new leader

In that local cluster, a killed leader's successor had five small traps when it took over. But 2.3 s later the controller replaced the lost voter with an arbiter, which the
warm-up had never seen. That caused 23 traps in replication on the new leader, and as many on the arbiter's node. The relayed stage now leaves one node stopped until it has an
arbiter, which takes about 4 s. With `ScaleScenario`'s CPU model, 40 shards and a stall of 300 ms before the crash, the first order came after 50 ms, and 99% of the queued ones within 325.

## A deployed jar

After a deploy of another schema, each new link starts with its lineage. The scratch clusters had only an initial schema, so every node discarded the code that sends, decodes and dispatches
link messages. The first scratch cluster now has a second schema. With the shop on four nodes, its generated warm-up and 40,000 orders/s, the sale discarded 12 methods instead of 28, and the first second's paid p99
was 21 ms instead of 27. That is one audited run each, on four shared cores. What remains is mostly in the row store, where the generated calls leave few large outbox rows.

## Wrong guesses

- **Steal comes from halting, so a spinning core would avoid it.** Steal was 1% during the warm-up, at 1.9 busy cores, and 30% at 0.4 cores later. But it
  was also 0 while idle after the warm-up. It began on all machines with the cluster's traffic.
- **An idle node's steal predicts its steal under load.** Over all nodes the correlation across 15 s was 0.6. But the three replicas had 16, 18 and 17%
  before the sale, and 34, 26 and 0% during it.
- **Clients take long to reach the relays.** They connect and use them from the first call, where the cluster has reserved relays.
