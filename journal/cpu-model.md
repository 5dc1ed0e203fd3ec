# The simulator's CPU model

## Problem

On eight real two-core servers, `churn` paid 36,900 orders/s with 4 clients and 11,500 with 320. No simulated test saw
that, because work took no simulated time: a leader could answer any number of frames, and no queue ever formed in a
socket. Each experiment needed rented machines and two minutes, and varied twofold.

## The model

`SimulatedCpu` is one core with two run queues, the network stack's and the process's. A frame passes both, in either
direction. The frames that wait on one socket share a packet and a read, so a slower node gets fewer, larger packets, as
with TCP. The node's clock advances as a task is charged, so the executor's time slice ends as it does on a server.

| Quantity | Value | Source |
|---|---|---|
| Cores | 1 | A rented two-core machine is throttled above about 1.1 |
| Packet | 24 us | One core saturates at 21,000 round trips/s |
| The network's share under contention | 3/4 | The tunnel had 0.9 cores and the executor's loop 0.24 to 0.31 (scale-runs.md) |
| Disk task | 110 us | The CPU time of a sync (threading.md) |
| Byte of a frame | 2 ns | A node receives at most 340 to 550 MB/s. This also prices refusals, loans and a follower's work. |
| Frame | 2 us | An estimate |
| Execution | 1 us | With its bytes, a call costs about what the executor aims at, and less than the 4 to 8 us of b3c411d |
| Stall | 10 to 100 ms, every 2 s on average | Observed on rented machines; the interval is an estimate |

Tests multiply the costs per call and per byte by 10 and divide the hot rate by 10. Packets and fsyncs keep their real
cost, because timers and the number of clients set their rate, not the calls. The price is that a threshold in calls or
bytes per second is ten times as far away, and that unbatched clients send a tenth of their real frames.

Not modelled: a second core, the collector, the compiler, TLS handshakes, the clients' CPU, and the buffers between nodes.
The random fault seeds do not use the model, so each keeps its history.

## It reproduces the collapse

`scripts/simulate crowd`, seed 1, on the request path of b3c411d. Rates are simulated calls, a tenth of the real ones.

| Clients | Paid/s at 1x | At 3x | At 10x | Leader's frames/s at 10x | Terms begun at 10x | Paid p99 2 s afterwards |
|---|---|---|---|---|---|---|
| 8 | 5,835 | 15,962 | 14,998 | 12,155 | 0 | 54 ms |
| 320 | 5,764 | 2,634 | 157 | 59,482 | 5 | 6.5 s |
| 2,000, unbatched | 3,864 | 1,542 | 267 | 112,267 | 3 | 6.8 s |
| 320, timeout of 250 ms | 5,775 | 331 | 2 | 69,889 | 4 | Three quarters fail |

So a cheap executor alone does not prevent it. Once calls wait for 250 ms, resends and probes double the frames, the
network takes its full share, heartbeats wait behind the clients' sockets, and elections follow.
