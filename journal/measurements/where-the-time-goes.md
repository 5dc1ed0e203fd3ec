# Where the time goes in the on-sale

## Questions

One machine has no real network, no steal and only eight nodes, so it cannot answer these.

1. At full size, how far is a paid order's latency from the least that the machines allow, and where does the rest go?
2. Which machines are last, and why?
3. After the fixes of durability and of the feed, does the brief's failover still pass its audit on 300 servers with 400 GB?

## Method

Commit cb30d6ad ran `churn` once for 60 s, as a [scenario](../../bench/cluster/README.md) on 268 ordinary and 32 reserved two-core servers, with TLS, 400 GB of rows, 320 hot clients and 20 generators.
It offered 80,000 attempts/s and 200,000 background calls/s. The machines are rented, their speeds differ up to twofold, and their traffic crosses a tunnel on their own cores, with a round trip of 2 ms.
A rehearsal on 10 servers came first. Both together took about 170 core-hours.

Every machine's `/proc` counters and `/metrics` were sampled every 2 s, and the reserved ones' every second, which is a small load of its own.

**The limit** of a call is the latency of the reference program, which has the same messages, syncs and CPU time per call, but no database. It ran on the same machines for 30 s before and after.
The limit of the load is the CPU time that it used, divided by the ordinary servers' cores. So it is a limit for this code, and not for any code. The start and the warm-up have no counted limit.

## The table

Shares are of the machines' CPU time, up to the 90% mark or over the whole sale. *Computing* is the node's user time. *Kernel* is its system time, for sockets and files. *Sending* is all other
busy time, which includes the tunnel, interrupts and the sampler; the samples do not separate them. *Disk* is idle time with I/O pending. *Stolen* is time that the host withheld.

| Phase | Limit | Half | 90% | Last | Computing; kernel; sending; disk; stolen; idle, in % | Why the last were last |
|---|---|---|---|---|---|---|
| Start, until a node listens | | 11.9 s | 13.3 s | 14.3 s | Not analyzed | Not examined |
| Load of 400 GB, until a node has 99.5% of its rows | 105 s | 157 s | 161 s | 167 s | 35; 18; 12; 1; 3; 31 | No machine stands out: the last tenth had 3.3% stolen, and the others 2.7%. |
| Warm-up, beside the load | | 112 s | 134 s | 138 s | Part of the load's | More work: reserved nodes, which load nothing, took 72, 95 and 100 s. |
| Background: each shard leader's p99 | 63 and 97 ms, over all calls | 47 ms | 64 ms | 156 ms | 12; 8; 26; 3; 2; 50 | The last two led shards that logged 5 and 8 times the median's bytes, with 60 and 129 calls waiting for loans. The slowest tenth lost 0.09 cores, and the others 0.04. |
| Paid orders: each generator's p99 | 73 and 106 ms | 545 ms | 569 ms | 643 ms | Generators: 12; 5; 34; 0; 2; 48 | All waited for the one hot leader. |

| Calls | Typical (p50) | Its limit | Slowest 1% (p99) | Its limit | Ratio of the p99 |
|---|---|---|---|---|---|
| Paid orders | 97 ms | 32 and 34 ms | 537 ms | 73 and 106 ms | **6.0** |
| Background | 18 ms | | 92 ms | 63 and 97 ms | 1.15 |

**The run is not valid: the leader shed 122,115 calls in seconds 51 to 55,** and second 50 had 25,424 paid orders. The mean was 55,562 a second. The audit passed.

| The hot leader | Seconds 2 to 33 | Seconds 34 to 55 |
|---|---|---|
| Computing; kernel; sending; disk; stolen; idle, in % of two cores | 33; 7; 19; 1; 1; 38 | 35; 8; 19; 1; 6; 31 |
| Its event loop: running; waiting for a core, in % of the time | 70; 16 | 75; 18 |
| Its other event loop, running | 0.1% | 0.1% |
| Mean time of a purchase from arrival to reply | 50 ms | 71 ms |
| Mean calls queued, also in clients and relays; waiting for a wallet | 2,390; 4,031 | 9,831; 5,092 |
| Batches a second | 66 | 61 |
| Paid p99 of each second | 113 to 391 ms | 156 to 1,384 ms |

Its followers were 83% idle, and the 13 relays 59%.

## What it shows

- **A typical paid order mostly waits for its wallet.** About 115,000 calls a second need one, so 4,031 waiting calls mean 35 ms each. The queue adds about 17 ms, and a batch lasts 15 ms.
  The rest of the 97 ms, between the clients and the leader, was not divided.
- **The tail is the leader's event loop, which is 86% occupied without any disturbance.** It waits for a core 16% of the time, although the machine is 38% idle. Which threads take its core was not traced.
  When the host withheld 0.1 to 0.5 cores in seconds 47 to 53, the queue reached 63,316 calls. The leader did not hand over, although its followers had no steal.
- **So the on-sale is not within twice its limit.** What stands in the way is the one loop's headroom, and the time of a loan. Nothing was changed to improve either.
- The leader handled 9,800 packets/s, against 4,800 to 7,000 for d542cc2d. Release 0.4.0 did not run on these machines, so **this run does not show whether the later fixes cost anything**.

## The failover

A second event then ran for 30 s on three other reserved nodes. Its leader was killed with 40,326 queued calls. Sales paused for 238 ms, and the queue was answered after 2,017 ms, against a target of 1,000.
No call was shed or unanswered, every second outside the fault had over 50,000 paid orders, and the audit passed. Its paid p50 was 93 ms and its p99 827 ms, which the backlogs of its first 6 s and of the failover set.
