# Pacing when every node is busy

## Problem

At 2 M uniform calls/s, each of 274 servers executes 7,300 calls/s, and a fifth of them borrow a wallet. The full cluster had a p99 of 330 ms there,
with errors and lagging generators. In the simulator such a server has 14,000 packets/s, and a real one stalls from about 8,000.

Half of them are the clients', one round trip per client and batch. The rest are link frames, which already took the grid, but left twice per
batch: at the commit, and at the links' own timer.

## Design

A node is **congested** while it merges link frames through the grid: it has a crowd of senders, and every relay has declined. Its leaders then
use the [loan cycle](loan-cycle.md), so that link frames leave only at commits, and close a batch every five commit latencies, up to 24 ms.
The clients' streams follow the batches by themselves, so the generators' packets fall too.

That signal excludes the cases in which longer batches would only cost latency. A hot or popular shard has relays, a lender of hot
shards has [few packets](shared-relays.md), and a cluster of up to 24 nodes has no such crowd.

## Measurements

The simulator with its CPU model at 45 us per packet: 160 servers, 7,300 calls/s each, 48 clients. The third second of one seed:

| Longest interval | Packets/s with clients; with nodes | CPU | Disk tasks/s | p50/p99, ms |
|---|---|---|---|---|
| Before: 12 ms | 7,260; 6,800 | 72% | 312 | 26/102 |
| 16 ms | 5,650; 4,450 | 53% | 254 | 27/122 |
| **24 ms** | 4,010; 3,340 | 39% | 211 | 39/153 |

The model has no stalls that depend on the load, so it shows the price and not the gain in latency. In all three, the first second was saturated at
18,300 packets/s, because a node tries its relays before it counts as congested.

## A third as many shards

With 96 servers, 32 shards lowered the mean CPU time from 70% to 33%, but the busiest server had 83% against 79%: the leaders' nodes get all the clients.
Six real local nodes had saved 28% on average. The default stays one shard per node. With one replica per node, a lost node's replica
is as large as all the rows of any other node, so a cluster whose memory is more than half full could not rebuild it.
