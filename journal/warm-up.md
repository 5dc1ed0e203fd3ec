# Warming up a node

## Problem

A stadium sells out in the first second, often on nodes that have just started, and a follower that takes over has
never run the functions. So before it listens, a node runs `Application.createWarmUpCalls` through three scratch nodes in
its own process, with real sockets, files, loans and, if configured, TLS. Calling the functions directly was rejected by
reasoning: it leaves the larger part of the path cold, and teaches the JIT types that production never has.

All figures are from nodes pinned to 2 cores of a machine at a load of 40 to 55 on 32 cores, one run each. They show
directions only.

## How long

The first guess was 3 s. It was wrong by a wide margin.

| Warm-up | Calls made | Paid p99 of a 4 s on-sale on 3 nodes (all three runs overloaded and invalid) |
|---|---|---|
| none | 0 | 3,520 ms |
| 3 s | 14,000 | 2,090 ms |
| 10 s | 137,000 | 1,000 ms |

The limit is the compiler, not the invocation counts. In 10 s its threads took 3.3 to 5.3 s of CPU, more than the three
event loops together, and after 15 s C2 was still compiling 20 to 40 of our methods a second. The serial collector in
place of ZGC changed nothing (56,000 calls in 10 s, against 51,000 and 65,000). Neither did 32 concurrent rounds in
place of 8 (181,000 and 222,000 calls in 15 s, against 183,000 and 157,000).

The warm-up now ends after 300,000 calls or 15 s. The price is that a restarted node stays out of its shards for that
long. Not tried: the JDK's AOT cache, which would save class loading and profiling but not C2's work; and warming up
while already serving as a follower.

## Two clusters

Stopping the scratch cluster and starting the real node take branches that steady load never takes, and each such branch
discards compiled code. A short first cluster, of 2% of the calls, puts them in the profiles before C2 compiles.

| Our C2 methods discarded from the last round until 1 s after the real start | 8 rounds | 32 rounds |
|---|---|---|
| One cluster | 47 of 649 | 18 of 536 |
| A short cluster first | 11 of 661 | 7 of 577 |

A failover within the warm-up might do the same for elections under load; it was not tried.
