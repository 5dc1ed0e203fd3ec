# HTTP, clients, loading, export and cancellation

None of these had been timed. The scripts are in `bench/tasks`, and run through `scripts/with-cluster`. The machine is a
shared 32-core AMD EPYC virtual machine. **Each figure is one run** unless several are listed. "Alone" means 8 nodes of 2
cores with default settings and no other job; "loaded" means that builds ran on the same cores.

## Export was the worst gap

Three nodes with one shard of 1 GB (`--history-size 1GB`), loaded; JVM start included. The three changes were measured together.

| `hotshard export` | Rows | 84daac8 | After fadf60a |
|---|---|---|---|
| `events` | 8,801 | 23.3 s | 4.3 s |
| `wallets` | 449,001 | 23.3 s | 3.5 s |
| `orders`, under a profiler | 11.2 million, 2.2 GB of JSON | 97,000 rows/s, stopped after 25 s | 20.1 s: 558,000 rows/s |

- A page visited 4,096 rows of all tables. It now seeks after three consecutive rows of other tables.
- A shard had one page in flight, requested after the previous one was consumed. It now has four.
- The CLI ran without C2, and built a JSON tree for each row.

An export still visits every partition, and its one thread is the limit for a large table. Its effect on other calls'
latency was not measured.

## HTTP

`bench/tasks/http.sh 2`, alone, without TLS, in a closed loop. The first run had 10% of steal and the second 3%, and
other changes lie between the commits, so only the large inputs show a gain that can be attributed.

| Calls | Connections | 84daac8: results/s; p99 ms | 0bb2885: results/s; p50, p99 ms |
|---|---|---|---|
| `depositFunds`, the nodes' first HTTP calls | 512 | 24,754; 187 | 32,806; 13, 105 |
| `depositFunds` | 1 | 362; 17 | 407; 2.3, 3.9 |
| | 64 | 6,825; 65 | 11,044; 5.4, 12 |
| | 4,096 | 151,015; 185 | 157,760; 23, 62 |
| `getWallet` | 512 | 104,576; 43 | 73,033; 6.9, 11 |
| `createEvent` of 67 KB, rejected | 1 | 141; 74 | 525; 1.5, 13 |
| | 64 | 2,220; 153 | 5,147; 11, 63 |
| | 1,024 | 3,583; 1,354 | 7,653; 69, 660 |
| `getSeatMap` of 20 KB, one event | 64 | 6,986; 36 | 8,198; 7.4, 17 |

Reading JSON took 46% of the event loops' time with large inputs: a tree, and a path string and a list of field names
for every value. The reader now works on tokens, and derives a path only for an error. At 1,024 connections the limit of
64 large bodies per node refused 20% and 13% of the requests. Up to 512 connections the rate follows from the latency,
because a forwarded call waits for the client's and the shard's batch intervals.

The warm-up now makes HTTP calls ([warm-up.md](../design/warm-up.md)). Not fixed: a body is parsed on a loop that also runs followers.

## The TypeScript client

`npx tsx bench/tasks/typescript.ts` at 0bb2885, alone: one process makes 221 small writes/s one at a time, 6,329/s with 64
at once (p50 5.4 ms, p99 68 ms), 5,609/s with 2,000 at once, and 373 calls of 67 KB per second. Its one core is the limit.

Against a mock server, bare `node:http` took 25 to 59 µs of CPU time per call, and the client about 100. Request IDs from
`randomUUID`, and reading the response without an async iterator, cut the last round of three alternating, loaded runs
from 152, 145 and 146 µs to 114, 121 and 128.

## Cancelling a sold-out event

`bench/tasks/cancel.sh --fans 500000`, alone: 60,000 orders, beside 200,000 background calls/s. The target is a background
p99 of 25 ms. It is over all shards, so it understates that of the event's own shard.

| Commit; steal | All refunded after | Background p99 in the second before, of and after the cancellation, ms |
|---|---|---|
| Shortly before 0bb2885; 0% | 653 ms | 12, **22**, 15 |
| The same; 6 to 13% | 819 ms | 35, **61**, 60 |
| 0bb2885; 3% | 609 ms | 20, **28**, 21 |

The target was missed in two runs, whose p99 also exceeded 25 ms in seconds without a cancellation. Due calls had a turn
in every round, so they kept the executor busy until they ended, and up to 16 MiB of them could wait for loans.

### Pacing the due calls

`DueCallPacer` (651b742) delays further starts by each call's cost: 4 µs, five times its execution time, and 36 µs per
loan. So a backlog takes at most a fifth of the thread and 25,000 loans/s. A fixed rate alone would let expiring holds fall
behind, so each call that a client schedules prepays one start. Two options were rejected by reasoning. A window of parked
calls fills with the calls of one dead lender. A share that grows with lateness ends the pacing of every large backlog.

These runs are from a rented 8-core machine: 3 nodes of 2 cores, `cancel.sh --fans 200000 --background-rate 50000 --events
1500`. The two rows of a pair ran alternately. A cell has the worst second during the refunds; the seconds before had 7 to 20 ms.

| Pair | Version | Background p99, ms | All refunded after, s |
|---|---|---|---|
| 1 | Unpaced, 7cd064d | 47; 32; 33 | 0.6; 0.6; 0.7 |
| 1 | A fifth of the thread, 10 µs per loan | 22; 25; 16 | 2.2; 2.4; 2.1 |
| 2 | The same | 32; 26; 20 | 2.5; 2.3; 2.3 |
| 2 | A tenth of the thread, 20 µs per loan | 23; 29; 23 | 3.9; 4.3; 4.2 |
| 3 | Unpaced, 7cd064d | 23; 31; 26 | 0.5; 0.7; 0.7 |
| 3 | **A fifth, 36 µs per loan**, and the warm-up of bf48f71 | 13; 17; 15 | 2.8; 3.1; 2.8 |

Halving the pace gained nothing in pair 2. The script polls over HTTP, which was then cold, so part of pair 3's gain is
probably the warm-up's. From pair 2 on, it polls every 100 ms instead of 20. A tenth of the thread was dropped because it
also slows calls that borrow nothing.

At f3b769e on 8 nodes alone, with `cancel.sh --fans 500000` twice on one cluster, the three seconds of the refunds had a
p99 of at most **9.7 and 9.0 ms**, and the other seconds 7.0 to 11.1 ms. The refunds took 2.9 s. That commit also has
other changes to the engine's threads.

Hold expiry keeps up. With 80,000 `holdSeats`/s for 120,000 seats and a timeout of 2 s, the expiry bounds the successes:
60,972/s at 7cd064d and 61,033/s at f3b769e, one run each. Holds that expire after their sale has ended are paced, beyond
the first 1,024.

## Loading and the CLI

`bench churn --step load --history-size` loaded 1 GB into one shard in 42.5 s, on loaded 2-core nodes, and 4 GB into three
shards in 44.1 s, on nodes of 6 cores: 24 to 30 MB/s per shard. Through `depositFunds`, 8 nodes alone created 500,000 wallets
and 6,001 events in 0.8, 1.4 and 1.7 s.

`bench/tasks/cli.sh` at 0bb2885, on 4 loaded nodes, loaded 500 MB in 5.1 s and 2 million wallets in 4.0 s. It then exported
2.2 million wallets in 4.4 s and 5.6 million orders in 10.0 s.

On the loaded machine `hotshard call` takes 0.9 to 2.2 s and `status` 1.5 to 2.4 s. Since 0196fd9 a command
reflects only on its own options, which [checkpoints.md](../design/checkpoints.md) times for the server.
