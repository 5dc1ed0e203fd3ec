# The load generator and the audit

## Problem
The figure that matters is a p99 of a few milliseconds at about 340,000 calls/s, and `sellout` needs up to 10 million
calls/s. A generator that queues, pauses or starts cold adds its own tail. Every answer must also be checked, although
a 10 s step of `sellout` can have 100 million of them.

All figures here are from a 32-core virtual machine that other jobs were loading (load average 7 to 23). They are
single runs of 5 s against the in-process stub, and show differences in kind, not the generator's best.

## Threads (reasoned, not compared)
Each generator thread is the event loop of its clients: it draws a call, submits it, and handles the reply, with no
hand-off or lock. A separate pacing thread would add a wake-up to every call. The loop ticks every 150 us, and that
delay counts toward latency; the report shows it as `sendLagMs` (p50 0.13 ms against a real cluster).

The cost is per frame more than per call. Two threads with 8 connections held 2.0 million `sellout` calls/s on 1.9
cores, and reached 3.4 million/s while catching up. Four threads with 72 connections needed 3.2 cores for 320,000
`churn` calls/s, where a frame carries about one hot call. So the default is one thread per 20,000 calls/s, up to three
quarters of the processors. Twelve threads should give over 12 million calls/s; that is extrapolated, not measured.

## Memory
| JVM options | `churn`, 4 threads: send lag p99 by second | `sellout`, 2 threads at 2 M/s |
|---|---|---|
| ZGC, heap up to half of RAM, history allocated as it grows | 319 to 1,630 ms | 0.17 to 3.4 M/s, up to 1.8 s behind |
| Parallel, 512 MB young generation touched in advance, history reserved | 3.9 to 10.9 ms; collections averaged 11 ms | lag p99 2.2 to 12.7 ms |
| ZGC, 1 GB soft limit touched in advance, history reserved | 1.2 to 1.9 ms, and 8.3 ms in one second | lag p99 1.3 to 7.7 ms |

The first guess was wrong: with a large heap ZGC never collected, so every allocation touched a new page. The
likely cause of the lag is that first touch, which is slow in this virtual machine; the heap and the history were
changed together, so neither has its own figure. The parallel collector has to copy the refunds that wait for 100 to
300 ms, which probably explains its pauses. The launcher uses ZGC with a small soft limit and a high hard limit, which
only the audit uses. Answers are 80-byte records off-heap.

## Warm-up (reasoned)
Warming up against the cluster would compile the servers' code and hide the cold start that `onsale` measures. The
generator runs the same workload against a stub on a loopback socket, so the real client and transport are compiled.

## The audit
A search for one serial order is exponential in the worst case, and runs have tens of millions of calls. The audit
uses intervals instead. A seat is *certainly* taken from the purchase's reply to the refund's send, and *possibly*
taken from the purchase's send to the refund's reply. One sorted sweep per event finds overlapping certain claims and
rejections with no possible cause; a running lower and upper bound does the same for each wallet. This never accuses
a correct system, but it can miss anomalies that only a combination of concurrent calls reveals.

- In traffic that never frees a seat, a thread records only the first rejection of each seat and of each quantity,
  because that one implies the rest. The history of `sellout` is then proportional to its seats, not its calls.
- A write whose outcome is unknown is retried with its request ID until it has a result, so the final state is
  exact even under overload. The error is counted once and the retries are not measured.
- Generators on other machines get the start as a delay, not as a wall-clock time, and widen each interval by the
  round trip of that message plus 100 ppm of drift. Seat and wallet intervals then need no synchronized clocks.
- The planted-violation tests found one hole: the overdraft check looked at the payment's own interval, in which the
  payment may not have happened yet, so it could never fail. It now looks just after the reply.

Against 8 local nodes, loading 2,000,000 wallets and 6,001 events took 4.5 and 5.7 s, and auditing 2 million answers
took 5.7 and 7.1 s.

## Open findings

- One of three runs of `churn --rate 20000` shed 84,219 calls during a new cluster's first load, with 261 paid orders in one
  second. It was not reproduced on a machine with free CPUs. Seconds with 290 to 440 paid orders did occur while the host
  withheld 55% of the CPU time, and that version searched all open loans for each recall of a late one, which prolongs a stall.

## Retries from other processes
`--retry-processes` gives the stalled writes to warm child processes before the fault, and they race with the original
clients. Closing the original clients instead (reasoned only) would end the run's traffic, and leave no second result to
compare. The handover lengthens the stall, so 46,000 to 55,000 calls were queued where 40,000 were asked for. With each of
the four faults, about 40,000 retries got the same results as their originals and the audit passed (4 nodes, one run each).
