# Relays

## Problem
On 8 two-core servers with 320 clients, the hot leader of b3c411d paid about 5,000 of 58,000 orders/s. The
[first design](#the-first-design-trees-of-envelopes) did not help there: it needed 24 nodes, was switched on by pings
that a saturated node cannot answer, and left the leader a frame, a queue entry and an answer per client.
Self-clocked streams alone raised that run to 13,600 orders/s, with the leader still busy with packets.

## Design
- **A relay ends its clients' streams.** It is the receiving half of a stream toward them and the sending half toward
  the leader, so credits, fairness and deadlines need no second implementation. Backlog propagates to the clients.
- **It forwards each attempt at most once.** A relay that retried by itself would have to combine outcomes, and a
  mistake there turns UNKNOWN into NOT_APPLIED. On a change of leader it answers UNKNOWN at once, so the resent calls
  wait in its queue while the election runs.
- **Calls use the links between nodes**, where they share packets with loans and need no handshake in a small cluster.
  Those links outlive a process, so each session has a random ID that replies repeat, and never reuses a call ID.
- **The relay finds the leader**, with the client's `LeaderTracker`. The alternative, sending clients back to the
  replicas at every failure, would greet each new leader with the whole crowd's probes and handshakes.
- **The threads that read the sockets redirect.** A flag in the shard's answers was planned first. It would wait behind
  the executor's backlog, and the node would not know that it is busy.
- **The leader decides when a crowd has ended.** Each relay reports whether it has its share of a crowd; if the total
  is above the threshold, at least one does. With relays deciding alone, a released client could be redirected again for
  as long as any other relay was in use.
- **A client watches only its relay**: a probe after 100 ms of silence, and another relay 150 ms later, or
  longer if its answers are usually slow.
- **Link frames** of a node with 24 or more senders go through the same relays, each owner through a fixed one. The
  frames that come back show that a relay works, so there are no pings.
- **A slow shard is not probed.** It acknowledges frames, so the adaptive silence limit became a fixed 100 ms, after
  which only the followers get a probe, which they hold until they are elected.

### Which nodes relay
The first rule was that a node with a crowd relays nothing. A scenario in which the same clients also send background
calls to every shard then left the hot leader without a relay. Now nodes compare loads, and one relays only for a node
with twice its own. A client remembers the load below which each node has declined. Remembering only the node would let
a warm shard take a relay from the hot one, and remembering per shard would make a client try every relay of every
shard under uniform load.

## Measurements
`churn` on 8 two-core servers with TLS, 320 clients and 667 background calls/s per server. Every run had the same leader,
and was of another commit, with other changes to the executor, loans and threads. Packets count both directions.

| Run | Paid orders/s | Paid p99 | Leader's packets/s | A relay's packets/s |
|---|---|---|---|---|
| Streams without relays, 15 s | 13,600 | | | |
| Relays that answer at the leader's interval, 15 s | 54,600 | 0.2 to 1.2 s by second | | |
| Relays with their own answer interval, 15 s, twice | 41,900; 42,700 | 1.0 to 2.5 s by second | 4,500 | 13,000 to 15,000 |
| That interval alternated, 50 s | 42,500 | 1.6 s | 4,350 | 13,000 to 17,500 |
| The leader's thread pinned and unpinned in turn, 40 s | 40,000 | 1.9 s | | |

All of these shed calls. The leader was back within its packet budget 0.2 to 0.3 s after the first call.

- **The leader's thread is the limit now.** It ran 70 to 76% of the time and waited for a core 21 to 26%, and 94% of its
  Java samples were in the engine. A relay's client thread used a quarter of a core.
- **Wrong guess: the answer interval caused the fall from 54,600.** It is 0.2 ms per client, up to 64 clients. With 0,
  0.2 and 0.4 ms alternated every 5 s, goodput showed no pattern, and the relays had calls but usually no credit. Their
  packets fell to 10,000/s at 0.4 ms. Its effect on latency is not known, since no run was below saturation.
- **Wrong guess: the removed core reservation caused it.** Pinned periods had 76,000, 105,000 and 122,000 decisions/s,
  between unpinned ones of 73,000, 83,000, 110,000 and 123,000. That drift within one run exceeds the fall.
- **TCP's counters misled at first.** They showed 40,000 segments/s on the leader, most of them those of the tunnel that
  carries the machines' network. The table counts the cluster's own interface.

With 2,000 unbatched clients, a relay answers each about every 100 ms, so the fixed timeout made them all probe it.
The timeout now grows with the mean wait for an answer. In one run of each, on the same machines, that took a relay from
32,000 to 17,000 packets/s, paid orders from 45,900 to 51,100/s, and the worst second's p99 from 4.7 to 1.4 s. The
leader had 4,000 packets/s in both. The faster run shed calls, and its generators fell behind.

In `scripts/simulate crowd`, 320 clients at three and ten times the load paid 2,634 and 157 orders/s before streams and
relays, and 17,386 and 18,039 with both. Eight direct clients paid 16,633 and 16,980.

`RelayScenarioTest` measured the longest time for which any of 48 clients got no result, on simulated time:

| Fault | Crash | Pause |
|---|---|---|
| The leader, of 8 nodes | 20 ms | 217 ms |
| The leader, of 3 nodes, where followers relay | 25 ms | 218 ms |
| A relay | 15 ms | 261 ms |

## What remains
Later runs, with timed failovers, are in [small-cluster.md](../measurements/small-cluster.md).

- No large cluster has run on real machines. With 17 relays, calls and link frames are separate streams, which could
  reach twice the leader's budget. Next, send a relay's link frames with its bursts of calls, and then add a second level.
- A relay that no client uses yet connects to the leader and to its owners on its first frame. For an isolated
  partition, those links could be opened in advance.
- Below saturation, the simulated leader handles 16,000 packets/s with 320 clients and 18,000 with 8. Those follow from
  its batch interval, not from its senders.
- A client that ignores redirects stays direct, limited only by its credit. A relay bounds its queue per shard, at
  16 MiB, and not in total.
- Clients choose among the listed relays at random, not by load, and go direct if all of them decline.
- A frame to the leader carries the [mean deadline](../measurements/crowds.md#clients-that-do-not-cooperate) of its calls, so the leader can execute a call that has just expired.

## The first design: trees of envelopes
This is the design of b3c411d, and the rest of this file describes it.

### Problem
A 2-core machine keeps a low tail up to about 7,000 round trips/s. At the `churn` load on 300 servers, 300 clients send
135,000 calls/s (refunds included) to one leader, and it borrows 110,000 wallets/s from 300 shards. A loan is two round
trips. Each sender has only 450 calls/s or 730 loan round trips/s, so batching at the sender gains almost nothing.

### Packet arithmetic
With a cycle T, a sender of rate r has a frame in (1 - e^(-rT)) / T cycles a second. At T = 2 ms, that is 385 round
trips/s for a wallet shard and about 350 for a client (which sends every 0.5 ms and is answered every T): 220,000/s
in all. Whatever the tree, its leaves share that sum, and a node with k children carries (k + 1) / T. Replication costs
the leader up to 2,000 more, and background traffic costs every relay 1,000 to 3,000.

| Tree | T | Leaf | Middle | Leader | Mean wait per round trip |
|---|---|---|---|---|---|
| None | | | | over 300,000 | 0 |
| 16 relays | 3.5 ms | 11,000 | | 4,600 | 3.5 ms |
| 64 relays | 2 ms | 3,900 | | 32,000 | 2 ms |
| 48 relays | 12 ms | 2,000 | | 4,000 | 12 ms |
| **64 + 8 relays** | 2 ms | 3,900 | 4,500 | 4,000 | 3 ms, and one more network round trip |

One level fits only with a cycle of about 12 ms, and a paid order pays the wait twice: for the call and for the loan.
Two levels fit at 2 ms. With network round trips of 1 ms and two commits of 2.5 ms, a paid order should take about
16 ms on average, which leaves little of a 25 ms p99. With round trips of 2 ms it takes about 23 ms, and misses it.

`RelayRouterTest` runs the routers of 300 nodes on simulated time at these rates, with every call and link message in
its own frame. At T = 2 ms it counted 4,000 round trips/s at the root and 4,902 at the busiest relay. These are frames,
not packets or latencies of real machines.

### One budget instead of five settings
The first runs on real machines set the relay interval, the fan-in, the batch interval and the clients' interval by
hand ([scale-runs.md](../measurements/scale-runs.md)). All now follow from `relayFramesPerSecond`, the packets that a node can afford.

- **The budget is 5,000 frames/s, or 2,000 on one core.** That is 70% of the round trips at which such machines keep a
  low tail. A one-core relay was saturated at 4,500 packets/s in and 3,400 out, so it could not reach the old threshold.
- **A tree has one level up to 16 leaves**, twice the fan-in. On 30 servers a second level only added latency.
- **T is 16 streams divided by the budget:** 3.2 ms, or 8 ms on one core. The best of the intervals tried by hand on two
  cores were 3 and 4 ms.
- **A batch that answers a relayed client is followed by at least T.** Clients already send at the interval that the
  shard advertises, so this also paces them, with no change to the protocol.

`onsale` at 80,000 attempts/s on 30 one-core servers, one run each, after the seats had sold out:

| | Before (ddb7b87) | After |
|---|---|---|
| Hot clients; hot replicas | 64; on ordinary servers | 160; on three reserved servers |
| Leader's disk flushes/s | 650, with those of its three other replicas | 125 |
| Leader's idle time | 10% | 35 to 41% |
| Median of the one-second rejection p99 values | 165 ms | 102 ms |

The second run also had the cheaper generator and fewer probes described in scale-runs.md, so the table does not
isolate this change. An interval that follows the pings' round trip was only reasoned about: a ready tree is idle, so
it would start a sale with its shortest interval.

### Design
- **Envelopes carry their path**, so a relay has no table to set up, expire or lose. The root picks its tree alone. The
  directory gives only the list of nodes, and a stale one serves.
- **A client keeps its direct connection.** The root offers a path and a random session key over it, and attributes
  relayed calls to that connection. So authentication, per-connection fairness and call IDs are unchanged, and a
  leader's death closes a socket at the client itself. Administrators get no key. A client that stops reading is no
  longer read by its relay.
- **Wallet shards answer along the path on which the root's last frame came**, for 100 ms. The borrower always speaks
  first, so no advertisement is needed, and `ShardLinks` is unchanged.
- **Pings decide everything**: they connect a path before it is used, detect a dead or paused relay after 4 are missed,
  and let a busy node decline by not answering. That matters under uniform overload, where every node would otherwise
  switch relays on and multiply the packets. Slower pings connect each wallet shard to its leaf.
- **Only merging hops wait.** Frames from the root are forwarded at once, since they already have its cadence.
- **`isolate` keeps the trees of all three replicas ready**, because detection takes 0.1 to 0.2 s plus handshakes.
- **Relayed connections do not count toward the batch interval**, which otherwise grows with the connections answered.

### On real processes
Sixteen local nodes with 24 shards, 64 clients in two generator processes, `churn` at 1,500 attempts/s, and 5 leaves
under 3 middle relays. A leaf and then the hot leader were killed under load. The audit passed and no request was shed,
both when the load switched the relays on and when `isolate` did. In the second run, the leaf left the tree within
about 0.3 s, paid p99 was 490 ms in that second, and no order was paid for 129 ms after the leader's death. The cores
were shared with other jobs, so these runs say nothing about steady latency.

The price was measured once, on two clusters of 12 local nodes that ran at the same time on an overloaded machine, with
C1 only, 48 clients and 2,000 attempts/s. Loopback packets are cheap, so this shows the cost of relays and not their gain.

| p50 / p99, ms | Direct | Two levels at 2 ms |
|---|---|---|
| Rejection | 7.9 / 19.7 | 12.5 / 35.3 |
| Paid order | 14.7 / 32.3 | 22.7 / 57.6 |

Thirty cold nodes with default relay settings and 300 clients, on the same machine at a load average of 87, could not
carry 20,000 attempts/s and shed 145,000 calls. The audit passed, with a relay paused for 1.5 s. The cause was not
isolated from the machine's load.

### Options that were only reasoned about
- **A virtual connection per client, authenticated by the relay.** The relay would hold state, vouch for rights, and
  have to report the leader's failure through two levels.
- **Assignment by the controller.** It puts the directory on the failover path.
- **A heartbeat to keep idle links usable.** TCP keep-alive, every 10 s, is already on for every connection.
- **Timer wheels for links.** The engine walks its links every 10 ms, which for 1,000 links is an estimated 10 us.
  Probes of silent links are link frames, so they are relayed too.

### Limits
- On real machines, the trees were compared only at 30 servers: see [scale-runs.md](../measurements/scale-runs.md).
- The start-up warm-up does not run relay code. Only the pings of a ready tree warm it before a sale. On a
  one-core leader, C2 used about 0.85 s in the first seconds of a relayed sale; what it compiled was not examined.
- A relay that pauses repeatedly for under 0.15 s is not replaced. For longer pauses, see [the fix](../bugs/network/pausing-relay-is-kept.md).
- Relays probably cannot switch on at a node that is already saturated: see [scale-runs.md](../measurements/scale-runs.md#1000-machines).
- The root still decodes every sender's frame, about 250,000 a second. Relays save packets, not that work.
- All of a root's clients and links are relayed, those of its cold shards too.
- Between nodes, a relay drops frames when a link has 32 MiB unsent, and the client repeats the call after 3 s.
