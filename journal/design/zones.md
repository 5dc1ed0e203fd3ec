# Losing a zone during a sale

## Problem

Only the placement of general shards knew zones. Relays and the grid's intermediaries followed from node IDs, so a zone's loss broke a
third of the paths between survivors too. An isolated shard and the directory never returned to three zones after a repair, while
`status` was healthy. With unequal zones, a replica moved only to a node with no more replicas than its own, which a small zone lacks.

## Forwarding

A forwarding node shares a zone with one endpoint. The directory that clients get now has each node's zone.

| Option for the grid | Verdict |
|---|---|
| Rows of 33 nodes, so that a column has one zone if the IDs rotate through three | Not built. Unequal zones and replaced nodes break the rotation. |
| **A node takes the shortest column of its zone** | A cell depends only on lower IDs, so adding a node moves no other. A zone with too few columns overflows at twice the shortest height. |

An owner's relay follows from its index within its zone: its ID modulo three relays would give a whole zone one relay. A zone with
under half its share of the relays uses all of them. A client without a zone connects to a standby relay in another zone.

## Placement

- `ZoneBalancer` moves a follower from a zone with two more of a shard's replicas than another. Counting distinct zones, as before,
  accepts a directory of 3, 1 and 1. It never moves the leader, and a hot shard waits until the set of live nodes has been constant for 20 s.
- A node of a small zone takes up to three times the mean number of replicas. Without a limit, the first node of a new zone would get every shard.
- `isolate` requires three zones only if three are live. Requiring the configured ones would refuse it throughout an outage.

## Results

`scripts/simulate zone-loss 300`, seed 1, at 4d0637d1, before arbiters existed: 57,000 purchases/s with their refunds, 66,000 other calls/s,
up to 2 ms one way and 4 ms for each disk step. The hot leader's zone loses power, and no client knows its zone. Times are in ms.

| Step | Seconds | Paid p99 | Errors | Elections | Longest gap: event; any wallet shard |
|---|---|---|---|---|---|
| Steady | 1 | 75 | 0 | 0 | 7; 112 |
| The zone is lost | 2 | 338 | 0 | 92 | 241; 381 |
| It stays lost | 2 | 93 | 0 | 0 | 52; 130 |
| It returns | 2 | 81 | 0 | 12 | 18; 127 |

The same run without zones for forwarding was not made, so their own gain is unknown. One small run of `scripts/benchmark-zone-loss`,
with three nodes on one core each and 3,000 attempts/s, had gaps of 383 and 639 ms, and passed its audit.
