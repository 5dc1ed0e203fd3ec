# Batches over HTTP

## The problem

A web tier sends one request per call. On one node, a profile gave about 22 us per such call outside the executor, a third of
it in `send` and `recv`. At the full `churn` rate that nearly saturates the socket threads of eight two-core nodes. Real small
machines afford about 7,000 round trips a second each, so eight of them cannot take the 137,000 at all.

## The protocol

`POST /v1/functions` carries up to 64 calls, and cost about 8 us per call in the same profile.

| Option | Verdict |
|---|---|
| One JSON array as the response | One purchase whose wallet shard is down would hold 63 others. Rejected. |
| HTTP/2 or WebSocket | Saves packets, but HTTP/2 keeps the headers' cost per call, and Node.js 20 has no WebSocket client. Not built. |
| A stream of JSON lines | Chosen. The lines of one pass of the event loop share a packet. |

## When to send

Both designs were built, and alternated three times on an idle 32-core machine: 64 hot clients, the full `churn` rate for
6 s on new nodes, 500,000 fans. All audits passed.

| Sender | Paid p50, ms | Paid p99, ms | Background p99, ms |
|---|---|---|---|
| One request per call (the generator fell 14 to 28 ms behind) | 20; 25; 27 | 160; 311; 147 | 73; 102; 69 |
| A batch every millisecond (d557389) | 84; 15; 21 | 619; 363; 602 | 118; 51; 77 |
| At most four requests in progress, or else a batch after 10 ms (fd3d93f) | 11; 15; 14 | 63; 102; 69 | 17; 21; 18 |
| The Java client | 7; 7; 7 | 14; 16; 18 | 11; 12; 15 |

**The timer was worse than no batching.** A client has two calls per millisecond, and their lines usually come in different
packets, so it saved almost none. Each stall then opened up to 256 connections per client. A sender that is clocked by its
responses does the opposite: the slower the cluster, the larger its batches.

## On eight two-core servers

With 320 clients, the fixed limit of 10 ms became the timer again: answers took longer than that, so each client sent 100
requests a second, and the nodes ran out of connections. `churn` paid 19,474 orders/s at a p99 of 8,782 ms. The limit is now
5 ms per request in progress (cfb189b), so connections grow only with the square root of the latency. One run then paid 49,741
at 1,778 ms, but on other machines and with three threads per generator. It still shed 198,000 calls. A node that leads the hot
shard also serves an eighth of the HTTP clients, which is the first thing to try next.

The price: while requests wait for a dead wallet shard, the same client's other calls can wait 100 ms or more (reasoned).

## Fewer packets, and none for the hot leader

A batch's lines left in as many packets as its calls had commits. A line now waits for the others for as long as its own call took,
up to 50 ms. Paid orders end last, so they hardly wait.

Each response also reports the calls per second of its node's leaders, and a client skips a node with over twice the mean. Three
other signals were only reasoned about:

| Signal | Why not |
|---|---|
| A flag above a fixed rate | On one machine every node has 25,000 calls/s, and all would set it. |
| Over twice the lowest load | One node without a leader would get all the clients. |
| `Connection: close`, which a load balancer obeys too | The leader would pay a TLS handshake for each client that returns. |

Eight two-core servers, 320 clients, `churn` for 12 to 20 s. All rows coalesce their lines, and paid 55,000 to 57,000 orders/s. The last is
from other machines.

| A client sends to | Median second's paid p99, ms | Leader's packets/s | Failed calls |
|---|---|---|---|
| One fixed node | 1,110 | 12,300 | 0 |
| All nodes but the hot one in rotation, three runs | 477; 234; about 345 | 6,200; 6,700 | 0; 0; **15,207** |
| **The one of those with the fewest requests in progress** | about 205 | | 0 |

**Rotation overloaded the slowest node**, and the TypeScript client had always rotated. A request to it found the client's connections
in use, and opened another, so it got 2,400 TLS handshakes where the others got 1,000. Some requests then took 8 to 10 s, or failed.

On one machine, one run with rotation had a paid p50 of 5.0 ms and a p99 of 18.7: 32 in the first second, and 11 to 12 afterwards.

## What remains

On small machines the first second pays only half the rate, and its backlog sets the run's p99 of 586 ms. The cause was not traced; the
generator warms up at only a fifth of the rate, and the hot leader serves HTTP until it has measured its load.
