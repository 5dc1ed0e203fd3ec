# A slow link or disk caused elections and transfers without end

**Found by** independent testing of storage, by a model.

## How it showed
| Trigger | Result |
|---|---|
| One write of 3.9 MB on links of 100 Mbit/s | Each attempt deposed the leader; 115 terms in one run |
| A restarted follower behind 30 Mbit/s | Its checkpoint transfer began again after every chunk |
| Fsyncs of 500 ms on the preferred leader | Leadership was transferred to it every 3.5 s, and it never won |

## Cause
Only a complete frame reset the election timer, and heartbeats waited behind large frames. A follower that stood for election
dropped its transfer. The backoff of transfers ended with the term.

## Fix
- `FrameSender` sends large frames as fragments. Each resets the election timer, and is acknowledged on arrival, which keeps the
  leader's quorum. A window of 128 KiB to 8 MiB follows the queueing delay, so other shards' heartbeats pass too. On a fast link
  it soon lets frames of up to 512 KiB go whole.
- A follower that is receiving a checkpoint lacks committed entries, so it does not stand.
- `DiskLatencyMonitor` marks a replica whose fsync took over a third of the election timeout. It stands last, and gets leadership
  only from a leader that must leave. Three fast fsyncs end that, or a time that doubles from 5 s to 10 minutes.

The quorum rule is unchanged: a fragment's acknowledgement confirms no read and commits nothing.

## Cost
Leader and follower each copy a fragmented frame once more. The replication protocol has one more message and two more fields.

## Attempts
- Rejected by reasoning: counting a connection's bytes as a sign of life hides a stalled replica on a live node. Fragments without a
  window leave the other shards' heartbeats behind 8 MiB. A backoff in the leader ends with its term, or alternates between two leaders.
- With two fragments in a window, which the last could exceed, another shard lost its leader at 10 Mbit/s.
- The first version kept its shortest round trip for ever, so a route that became longer left the window at its minimum. It also
  ignored the acknowledgements of a restarted follower. `UnfinishedIsolationTest` and `LinkMemoryTest` failed.
- Doubling the window once per round trip was too slow for 30 MB/s at 200 ms. Faster growth after short delays caused elections at
  10 Mbit/s, so it now depends on the interval between acknowledgements.

## Limits
- Frames below a quarter of the window are not paced, and neither are those of loans and moves.
- A leader whose processor is slow keeps leading while it sends heartbeats. That was not addressed.
- [Several shards on one link](shards-share-slow-link.md) needed a second fix.
- Links below 10 Mbit/s were not tested.

## Tests
`LargeWriteTest`, `SlowReplicaTest` and `ImpairedLinkTest.keepsLeaderDuringLargeWriteOnSlowLinks`.
