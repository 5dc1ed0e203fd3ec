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
| Execution | 2 us | With its bytes, a call costs about what the executor aims at, and less than the 4 to 8 us of b3c411d. It was 1 us while every purchase executed twice. |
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

## What each step gained

Paid orders/s at 3x and at 10x, seed 1. Each row also includes the other changes of its time.

| Request path | 8 clients | 320 | 2,000, unbatched | 320, timeout of 250 ms |
|---|---|---|---|---|
| Streams with credits (45330a4) | 17,060; 17,488 | 5,374; 5,206 | 2,994; 2,869 | 5,269; 5,422 |
| And relays (fbe04d6) | 17,058; 19,351 | 17,453; 20,484 | 16,941; 20,310 | 17,074; 17,506 |

Streams end the collapse, and relays restore the capacity. With both, no step of any crowd has an election.

## What remains

At fbe04d6 the crowds of 8 and 320 clients pass, and three checks of the others fail:

- Unbatched clients need more than 2 s to recover, and their `HIGH` calls reach a p99 of 290 ms. With 320 clients the
  recovery takes nearly 2 s. Probably each sender's backlog is too short for it to shed, although their sum is long.
- With short timeouts, a slowed leader pays 6,344 orders/s against a peak of 8,661, at the same CPU use. The median latency
  equals the timeout, so a call with less time left than the recent reply time should not be sent.

The scaled model is too optimistic about unbatched clients. On real machines 2,000 of them overloaded the relays, at 23,000
packets/s on a sampled one, and the cluster paid 7,000 to 23,000 orders/s while the p99 grew to 15 s (one run, not audited). Start from
`scripts/simulate crowd 1 1`, which has not been run.

## Rented machines

The model passed the tour's rates that 300 real servers failed. It had 3,500 packets/s on an ordinary server, where the real ones had 7,400. It lacked four things, which
`scripts/simulate rented-tour` has (`RentedMachines`). The other tests keep the earlier costs.

| Quantity | Value | Source |
|---|---|---|
| The background | Its full rate at 300 nodes, from 120 clients | It had been scaled for 1,000 nodes, so it was 30% of the real one |
| Bare TCP acknowledgements | Linux's rules (`TcpAcknowledgements`), at 30 us | A real capture has 22% of them, and the model 31% before [they were delayed](busy-machines.md) |
| Packet; disk task; call | 80; 150; 3 us, of a core that stands for 1.5 | An ordinary server used 0.8 cores more than when idle |
| Speed and steal | 0.7 to 1.3 times the costs. Steal is 14% of the demand at the median, and 45% at the 90th percentile | The usage samples of the run |
| Steal's periods; its movement | Up to 20 ms; a random walk of the machine's quantile | Captures of stolen relays, and the samples' correlation. The first figures had periods of up to 100 ms, constant steal and disks of 0.5 ms. |
| Fans | Half of the purchases repeat a fan of the last second | The `tour` workload |

With 300 nodes, the median server then has 6,900 packets/s and the background a p99 of 230 to 300 ms, against 7,400 and 230 to 510 on the real ones. A zone's loss causes repeated elections and gaps of up to 1.8 s.
The model has no packet loss under overload, and so no gaps of 38 s.
