# Many leaders moved to the same node at once

## Symptom

In [the first tour on real servers](../../measurements/tour-day.md), ten nodes led 50 busy shards. 35 of them changed their leader within
2 s, and every event's paid p99 rose to 5 s.

## Cause

A leader that shares its thread with busier ones leaves for a follower that reports at most half the load. The rule's comment said that no
transfer causes its reverse. That holds for one transfer, but every leader sees the same report, and a report takes up to half a second to
include a new leader. So when one node became idle, ten leaders moved there together. They then all left for a third node, which got 14.

The rule was designed for one hot leader with a few light neighbors, whose load does not matter wherever they go.

## Fix

Leaders leave a contended thread one at a time, a second apart (`LeaderThread`). A node then gets at most one leader from each other
thread before it reports again. A thread with a leader of 20,000 calls/s is exempt, because that leader needs the thread at once after a failover.

`LeaderHerdTest` simulates 18 shards with 1,000 calls/s each on three nodes, of which one returns after a pause. These are 4 s of three seeds.

| | Transfers | Most leaders on the returning node |
|---|---|---|
| Before | 79; 183; 65 | 18; 17; 18 |
| After | 6; 6; 6 | 5; 5; 5 |

The fix has not run on real servers.

## Not built

- Letting the receiver admit one leader at a time would also bound the number of senders, but needs a new message.
- A random delay for each leader would slow the neighbors of a hot leader too.
