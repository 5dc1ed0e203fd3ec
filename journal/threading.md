# Threads, sockets and JVM options of a node

## Problem

A typical node has 2 cores and three replicas, one of them leading. Such a machine keeps a low tail only up to a few
thousand round trips a second, so wake-ups, system calls and packets limit it before instructions do.

The first choices below were reasoned about, except where a figure is given. The first full-size run then changed two
of them (hot-path.md): two cores get two loops, one for the clients' sockets and one for peers and replicas, and the
serial collector replaced ZGC.

## The loop

A `NodeLoop` reads all ready sockets, runs queued tasks, polls each replica that had input or is due, and flushes each
written connection once. It then blocks until the earliest deadline of its replicas.

| Option | Verdict |
|---|---|
| Poll and flush after each frame | One batch and one write per frame; no batching across connections |
| Netty's own loop, with a task for the poll and a timer for the deadline | A timer object is cancelled and allocated in most iterations, and the order of poll and flush is implicit |
| `ManualIoEventLoop` in our own `while` | Chosen: the deadline is the selector's timeout, and the iteration is four lines |
| Busy polling | On 2 cores it takes the core that the disk threads and the kernel need |

At first `eventLoopCount` was one less than the cores. One loop does everything, with no hand-off. Two divided sockets
from replicas. From three on, peers have their own loop, a third of the rest serve clients, and the others hold
replicas. A hand-off costs a wake-up when the receiver sleeps, so more loops should raise peak throughput and also the
latency at low load. Clients and peers share a port, so an accepted peer channel moves to the peer loop after its
HELLO, while the dialer still waits for the answer.

A client socket is read once per iteration and a peer socket up to 16 times. That bounds the bytes of an iteration but
not the number of sockets, and a first full-size run showed that this is not enough: with 64 busy connections on one
loop, reading took most of each iteration and the executor starved.

## Peer connections

One connection carries both directions. With one per direction, each TCP acknowledgement would be a packet of its own.
Either side may dial, so a restarted node is connected at once; if both did, both use that of the lower node ID.

Half-open connections are left to the kernel (`TCP_USER_TIMEOUT` of 3 s, and keep-alive when idle). Pings of our own
would add packets and a frame type, and elections do not wait for either.

## Disks

Each replica has one thread for each queue, so a checkpoint never delays the log and one shard's fsync never delays
another's. They are plain threads because an interrupt closes a `FileChannel`. A commit therefore costs each replica two
hand-offs, which io_uring could remove.

## Collector

The live heap is small, but a copying pause grows with the calls in flight, which peak exactly under overload. ZGC's
pauses do not; its price is barriers and concurrent threads on the same 2 cores. On the overloaded machine, the median
ZGC pause of three on-sale runs was 0.08, 0.21 and 0.41 ms, and the longest 4.2, 4.6 and 24 ms, time to safepoint
included (5 to 16 pauses a run). The initial 512 MiB are pre-touched, so that the first requests take no page faults.
An idle node of three empty replicas had 730 MB resident.
