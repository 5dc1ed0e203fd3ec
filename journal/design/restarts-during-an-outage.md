# Restarting a node during a zone's outage

## Problem
A commit needs two copies, and an [arbiter](arbiters.md) stores none. With a zone down, a restart of either remaining replica therefore pauses its shard
until the process is back. The target is a pause of 1.5 s, and one unaudited run had 4 to 5 s.

An idle node on four busy cores, started twice by hand, read its application after 1.7 and 2.2 s, listened after 2.6 and 2.8 s, and led a shard after 3.2 and 3.5 s.
It loaded 6,400 classes in that time, with no dominant step. `local start-node` adds 1.2 to 1.4 s for its own JVM.

## Options
| Option | Verdict |
|---|---|
| Commit with one copy meanwhile | The loss of that disk would lose sales |
| Move the leader first | SIGTERM already does, and the commit still needs the restarting replica |
| Start faster | The AOT cache, which the manual describes, saves class loading. Even half of the time above misses the target, before any rows are loaded. Not measured. |
| Rebuild all shards during an outage | It needs 50% more memory, and loads every survivor at the sale's peak |
| Rebuild on SIGTERM | A replica of 1 GB takes over 30 s at a learner's rate, which exceeds a supervisor's timeout. And stopping the whole cluster would start copies. Not built. |
| **A command that rebuilds only one node's shards** | `prepare-stop` starts ordinary repairs, which an outage does not suspend once they copy. `ZoneBalancer` undoes them after the zone's return. |

## Results
`scripts/benchmark-zone-loss` at e7c4d748 on 32 idle cores: nine nodes, 80,000 attempts/s beside the background, 1.5 ms between zones and 3 ms per disk task. The
hot leader's zone is killed after 10 s, and the next leader's restart begins after 17 s. Each column is one run, and both audits passed. Times are in ms.

| | `PLANNED=1 DURATION=65 OUTAGE=45` | SIGKILL, `DURATION=45 OUTAGE=20` |
|---|---|---|
| Gap at the zone's loss | 118 | 140 |
| Longest gap of the run: event; any wallet shard | 118; 167 | **5,003; 5,118** |
| Paid p99 of the worst second; of a steady one | 289, during the copies; about 55 | 6,390; about 45 |
| Fewest paid orders in a second | 50,789 | 0 |
| Calls that were shed or unanswered | 0 | 573,355 |

`prepare-stop` took about 9 s. After the SIGKILL, the paid p99 was below 100 again 11 s later, without an operator.
The earlier run's audit had not hung: it waits for the warm-up of the restarted nodes, and these runs took four minutes each.

## What remains
A *crash* of a second replica misses the target, unless the shard is isolated without a rate and its repair has finished. Rebuilding every shard with a hot
partition would protect the event, but not its wallets. It was not built, since the background's popular events make many shards hot.

## The simulation of 300 nodes
`scripts/simulate zone-loss 300`, seed 1, passed at 77bd0889. The gaps were 235 ms for the event and 388 for a wallet shard at the loss, 104 and 196 at
the restarts, which followed the isolated shard's repair, and 43 and 159 at the zone's return.

One shard seemed to lack its arbiter for 20 s. **A wrong guess** was that the hot shard's arbiter could not catch up. It was the empty shard of an automatic
isolation, one of whose founders had just been lost. Such a shard was abandoned only after `repairDelayMs`, while its partition stayed on a busy node. Now that
happens once the node has been missing for 3 s, as for an operator's isolation (`HotPartitionPolicyTest.isolatesAgainWithinSecondsIfTheNewShardLosesItsNodes`).
