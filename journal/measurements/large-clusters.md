# Links and relays in a large cluster

## Problem
Streams, sequenced links, the grid and merged link frames had run on at most 8 real servers. The first run on 180
one-core servers (16a1849) had a background p99 of 1.8 s for its first 12 s, and 0.5 s at 508 calls/s per server. A
reference without a database had 40 ms at 254 calls/s and 122 ms at 1,016. A temporary build counted frames by kind.

All runs have TLS, uniform events, and 15 four-core generators with 30 clients. Each is one run, and the two commits had
different machines: the reference's p99 at those two rates was 56 and 154 ms on the second set.

| Frames that a server sends per second, at 1,016 calls/s | 30 servers, 16a1849 | 180, 16a1849 | 180, ea2cc6f |
|---|---|---|---|
| Replies; answers that only acknowledge | 598; 170 | 456; 456 | 673; 127 |
| Replication, with heartbeats and read confirmations | 408 | 133 | 251 |
| Direct link frames with messages | 669 | 0 | 627 |
| Direct link probes and their answers | 151 | 0 | 11 |
| Frames through other nodes | 6 | 2,028 | 4 |
| Pings and pongs | 8 | 470 | 2 |
| Packets in both directions; the reference's | 5,000; 6,800 | 9,000; 7,600 | 4,900; 7,600 |
| Disk flushes; the reference's | 342; 585 | 82; 341 | 193; 358 |
| p50; p99, ms | 18; 98 | 115; 827 | 42; 506 |

The means of 180 include 16 or 17 reserved nodes. A second run of ea2cc6f, once all pairs were connected, had 36 and 247 ms.
An idle server sends 46 heartbeats, 46 answers, 2 control frames and 7 link frames a second.

## Causes
Each is a reaction to slowness that added packets. They were fixed together, so only the counts separate their effects.

| Cause | Now |
|---|---|
| A link probed three replicas every 30 ms. After 90 ms it pinged them and took a detour, and all those frames counted as a crowd. | The timeout is six mean response times, and backs off. A follower keeps the last probes and answers them once elected, so the backoff delays no failover. |
| Every shard had the same relays: the spare reserved nodes. They have no load by which to decline, and were saturated. | Only a sale uses them. |
| A call that took over 10 ms got an acknowledgement of its own. | Up to four calls wait 50 ms for a reply, unless their sender may be blocked. |
| A return's acknowledgement waited 50 ms for a frame, which a link among hundreds rarely has. | It waits 5 ms for each shard of the cluster. |
| Four frames opened a connection, so the first traffic caused up to 40 handshakes a second on each node. | It takes ten frames in 10 s, and a node dials five times a second. |
| With 30 clients, the frames after a stall made any server a crowd, and its relays accepted because they had none just then. Half of all call frames were relayed. | A node measures its load from a quarter of a crowd on. |

On 30 servers at 3,600 calls/s, that last cause raised the median from 44 ms with 8 clients to 202 and 208 ms with 30.

## When every node is busy
A server with 180 peers sends a packet for each link message, and one with 30 merges several. So a node whose relays all
decline, and whose bursts have 16 or more frames, sends them through the grid, and forwards other nodes' frames with its own
bursts. At 5,400 and 8,000 offered calls/s per server, goodput was 4,270 and 4,470 with that, and 3,990 and 4,210 without. The
generators were saturated in both, so a client now polls only the routes that had an input.

## The hot leader
With 180 owners, a two-core leader exchanged 7,200 to 7,800 packets/s, fewer than the reference's 10,000. Yet three of four
leaders could not hold `churn`: Hotshard got 0.7 to 0.8 of their 1.4 to 1.5 busy cores. In one profile of the hot loop, calls had
43% of the samples, sockets and TLS a quarter, and link frames a fifth. Those are 15,000 a second in each direction, whatever the load.

- A leader with a backlog now flushes its links less often the more owners it has, and a relay waits half an interval for
  the rest of its owners' answers.
- A sale's replicas, relays and owners connect when it is isolated, and its frames are relayed from the first. The warm-up
  of a large cluster's node runs that path. The gap after a crash was 195 ms before and 157 ms after.
- A relay through which no frame came back for 200 ms was excluded for 5 s. With deferred acknowledgements, a short stall
  would have excluded them all, so it is pinged first.

**The longer flush interval did not relieve the leader.** At bfd1404 it sent 875 to 927 merged frames a second, against 1,085 to
1,129, but one of two leaders still shed calls. The hot loop ran for 0.56 to 0.60 of the time and waited in the run queue for
0.34 to 0.38, while half a core was idle. A comparison with the peers' sockets on the other loop was void, because
isolating the second event chose another leader. That comparison is the next thing to try.

## Wrong guesses
- **That handshakes caused the slow start.** A short profile showed them at 2%, and compilation at a quarter. Most
  frames were detours, probes and pings.
- **That 19,000 logged elections came from load.** All but about 80 were those of the start and of the warm-up's scratch clusters.
- **Backoff alone** failed the test of a late owner by 127 ms. Hence the held probes.

## What remains
- **Goodput per server on 180 servers is 44 to 60% of that on 30** ([figures](scale-before-a1e7bf5d.md#180-one-core-servers)).
  At 8,000 offered calls/s a server sends 1,255 merged link frames, 588 replies and 463 acknowledgements a second, and its
  loop waits for the core three times as long as it runs. Commits fall to about 25 a second, but links still flush every 11 ms and
  acknowledgements leave after 10 ms. Both should follow the commits; that was not tried.
- Recovery from that overload took 6 s or more, against 1 s on 30 servers. The generators' own backlog was not separated.
- Every other second has two to three times the p99, on 180 servers at both commits. Idle machines show the same period in
  CPU time outside Hotshard, so the tunnel is the likely cause.
- Until its pairs have connected, which takes about 20 s on 180 servers, the background's p99 is twice as high.
