# Pulled against pushed loans

A purchase whose wallet is on another shard runs twice: once to find the rows that it must borrow, and once with them. If
the function declared those rows, the call could enter at their owner and bring them along. Both designs were built, and
measured on one commit (a4f52fd), where the client's `LoanPolicy` selects one. The code, with its scripts and tests,
is in 51788a2, and the merge of that commit removes it.

**Pulling stays.** Pushing lowers the median paid latency by 1.4 to 3 ms and the hot leader's CPU time by at most 11%. But
it spreads a client's calls over all shards, where they no longer share packets. Without background traffic the other
nodes then need 50 to 70% more CPU time, and the cluster sends 1.7 to 2.4 times the packets, which are its scarcest
resource. The p99 improved for `sales`, and got worse for `onsale`. The price was about 870 lines in five modules, and a
second protocol to fence.

## The design

1. A function declares its rows in one other partition: `alsoAccesses(FAN, selector, declaration)`. A wrong or incomplete
   declaration costs time only, because the home shard pulls what is missing.
2. The client sends the first attempt to that partition's leader. Every retry goes to the home shard.
3. The owner logs a loan, bound to the home leader's term, and after its commit forwards the call with the rows. If a
   declared row is contended, it forwards the call alone. So a push never waits and never overtakes a waiter.
4. The home shard runs the function once. The commit, the outbox and the return are those of a pulled loan.
5. The home leader answers on the client's own connection, which it finds by a random client ID. If it has none, the reply
   returns through the owner. `PUSH_WITH_OWNER_REPLY` always takes that path, to spare the hot leader the clients' packets.

**The automatic choice** is the client's, since it picks the first hop. A saturating counter per function and home
partition counts successes less rejections, for pushed and pulled calls alike. A call is pushed while the counter is above
8 of 16, so a client changes to pulling within 8 rejections of a sell-out. `INSUFFICIENT_FUNDS` counts as a rejection,
although it needed the rows.

**The order row's key contains the transaction ID**, which the home shard allocates. Options:
- Lend all keys with a prefix (reasoned): every lookup of a lent row would also check ranges.
- The home leases blocks of IDs to owners (reasoned): one more message, and one more thing to fence.
- **Chosen:** the owner allocates it, from its shard ID and the loan's ID. That needs no message. IDs get 8 bytes long, and
  increase only per owner, which weakens the contract of `getTransactionId()`.

A refund finds its wallet in the order row, so it always pulls. That is 42% of the calls of `churn`.

## Fencing

A pulled grant is accepted only for an outstanding acquire. A push has none. Instead an owner numbers its pushes from its
logged counter and sends them in that order, and the home leader keeps one number per owner, `fencedPushId`.

| Hazard | Rule | Scenario in `PushScenarioTest` |
|---|---|---|
| A repeated push | Accept only a number above `fencedPushId`, and raise it | `refusesRepeatedPush` |
| A recall overtakes its push | A recall raises `fencedPushId` too | `refusesPushThatItsRecallOvertook` |
| A new home leader has lost that number | A push names the term, and no other term accepts it | `refusesPushThatEarlierLeaderReturned` |
| The owner's leader changes | A push leaves only after its loan has committed | `pushesOnlyCommittedLoan` |
| A retry with the same request ID | The home shard checks the ID as for any call, and returns the rows unused | `returnsOriginalResultToPushedAndPulledRetries` |

Removing each of the first three rules made its scenario fail.

A fenced push must not run even without its rows. The first copy may have been refused as `NOT_APPLIED`, and the client may
have reported that. For the same reason the fenced copy's reply says `UNKNOWN`. A push that is lost is not resent: the
owner recalls the rows after 250 ms, and the client pulls after 1 s or a disconnect.

Each of the three pushing policies passed 600 simulator seeds with faults on that commit: the list-append history checker
and the ticketing invariants, with 200 seeds each on a fixed placement, 50 with range moves and 50 with relays.

## On real sockets

8 nodes of 2 cores and 64 hot clients on one 32-core AMD EPYC machine, with 0 to 7% of the CPU time stolen; 200,000 fans;
runs of 5 or 6 s. Pulling and pushing clusters alternated three times, each freshly started and warmed up under its policy:

```sh
scripts/compare-loan-policy PULL:onsale:80000:5 PULL:churn:40000:6 PULL:sales:100000:6 PULL:churn:40000:6:200000
scripts/compare-loan-policy AUTOMATIC:onsale:80000:5 AUTOMATIC:churn:40000:6 PUSH:sales:100000:6 \
    PUSH:churn:40000:6:200000 PUSH:onsale:80000:5 PUSH_WITH_OWNER_REPLY:sales:100000:6
```

Latencies are in ms, for each run. The other columns are medians per hot call: CPU time in us without the JIT compiler,
and TCP segments. Every audit passed. Where calls mostly succeed, the automatic choice pushes, so only one of the two ran.

| Workload, attempts/s | Policy | Paid p50 | Paid p99 | Hot leader's loop | Hot node | Other 7 nodes | Clients | Segments, hot node | Segments, all |
|---|---|---|---|---|---|---|---|---|---|
| `churn`, 40,000 | pull | 8.1, 6.6, 6.8 | 23, 15, 17 | 11.0 | 21.1 | 64 | 15 | 1.01 | 1.35 |
| | automatic | 5.4, 5.4, 6.0 | 21, 133¹, 38 | 11.3 | 22.3 | 96 | 24 | 0.98 | 2.34 |
| the same, and 200,000 background calls/s² | pull | 11.6, 10.6, 12.0 | 54, 34, 33 | 12.0 | 24.4 | 141 | 83 | 0.96 | 4.08 |
| | push | 8.6, 8.3, 11.6 | 54, 25, 27 | 11.7 | 24.3 | 148 | 91 | 0.90 | 4.92 |
| `sales`, 100,000 | pull | 9.0, 7.4, 7.6 | 45, 22, 25 | 7.9 | 15.9 | 45 | 17 | 0.69 | 0.91 |
| | push | 5.2, 5.8, 6.4 | 17, 18, 21 | 7.0 | 14.7 | 76 | 29 | 0.59 | 2.18 |
| | push, reply through the owner | 5.9, 4.8, 4.9 | 30, 18, 19 | 7.9 | 15.4 | 86 | 34 | 0.49 | 2.90 |
| `onsale`, 80,000 | pull | 8.8, 8.0, 7.6 | 23, 24, 24 | 3.5 | 9.8 | 12 | 14 | 0.69 | 0.72 |
| | automatic | 8.2, 8.1, 8.9 | 44, 40, 51 | 3.7 | 10.4 | 17 | 17 | 0.67 | 0.83 |
| | push³ | 5.5, 5.8, 5.8 | 61, 48, 75 | 6.5 | 15.7 | 89 | 31 | 0.76 | 2.43 |

¹ The benchmark marked this run invalid, and the script did not keep the reason. ² The only rows with background traffic,
whose cost they include. ³ On nodes that had already run four workloads; the other `onsale` runs were on fresh ones.

The rows with background traffic are the best case for pushing: the other nodes are awake anyway, so they need only 5% more
CPU time, and the median falls by 3 ms. The ranges of the p99 overlap.

The cause of the on-sale's worse p99 was not isolated, and the simulator does not show it. The generator warms up against a
stub, which may leave its pushing code cold, so part of that loss may be the benchmark's.

## In the simulator

`LoanPolicyComparison` runs 8 nodes with fixed delays and infinitely fast processors, at 80,000 attempts/s (`sales`:
100,000). Cells are the paid p50 / p99 in ms, and then the packets per call at the hot node + at the other nodes. One seed
is shown; further seeds of the first three rows differed by at most 0.3 ms.

| Workload | Clients | Link, fsync (ms) | Pull | Push | Automatic |
|---|---|---|---|---|---|
| `churn` | 64 | 0.1, 0.7 | 6.0 / 8.3; 0.50 + 0.47 | 4.3 / 6.8; 0.49 + 0.99 | 4.3 / 6.8; 0.49 + 0.99 |
| `sales` | 64 | 0.1, 0.7 | 5.9 / 8.3; 0.67 + 0.63 | 4.3 / 6.7; 0.50 + 1.44 | 4.3 / 6.7; 0.50 + 1.44 |
| `onsale` | 64 | 0.1, 0.7 | 5.8 / 7.9; 0.68 + 0.19 | 4.2 / 6.7; 0.59 + 1.59 | 4.5 / 7.6; 0.64 + 0.36 |
| `churn` | 8 | 0.1, 0.7 | 4.5 / 6.1; 0.25 + 0.48 | 3.8 / 5.1; 0.25 + 0.81 | 3.8 / 5.1; 0.25 + 0.81 |
| `churn` | 300 | 0.1, 0.7 | 12.0 / 16.2; 0.62 + 0.22 | 7.7 / 15.8; 0.64 + 0.98 | 7.7 / 15.8; 0.64 + 0.98 |
| `churn` | 64 | 1, 2 | 16.8 / 20.6; 0.49 + 0.34 | 14.1 / 18.0; 0.47 + 0.85 | 14.3 / 18.2; 0.47 + 0.85 |

In the last row a rejection takes 8.7 ms when pulled and 14.1 ms when pushed, because it waits for the owner's commit too.

## The engine alone

Eight unreplicated shards on one thread, without sockets; CPU time per call in us, as the best interval and the median of
three runs. The machine was busy, so the two policies ran at the same time.

| Calls | Hot shard, pull | Hot shard, push | Owners, pull | Owners, push |
|---|---|---|---|---|
| `sales` | 2.0, 4.3 | 1.4, 3.0 | 1.6, 3.6 | 1.7, 3.8 |
| `churn` | 2.8, 6.5 | 2.3, 5.5 | 1.5, 4.1 | 1.9, 4.3 |
| Sold out | 0.25, 0.54 | 0.39, 1.09 | 0.03, 0.06 | 0.95, 2.86 |

## Wrong guesses

- **"Pushing saves two hops."** It saves one of four, and neither commit. With 8 clients the gain is 0.7 ms. The rest of it
  grows with the number of clients, as the hot shard's batch interval does: a pulled call waits for that interval in the
  client, and a pushed one leaves at once, in a packet of its own. Most of the gain is bought with packets.
- **"It saves 3 to 6% of the loop."** In the engine it saves 15% for `churn` and 29% for `sales`. Little of that shows on a
  real node, whose loop costs about twice the engine's time.
- **"It spares the hot leader's packets."** Refunds and replies still connect it to every client, so `churn` is unchanged.
  Replies through the owner cut them by 29% for `sales`, and triple the cluster's.

## What would change the verdict

Pushing should win where a few clients send only successful calls and the hot executor is the limit: they would fill
their packets to every shard, and the executor would have 29% less to do. Saturation was not measured, nor were large
clusters, where relays merge the packets. Before production use, pushed calls would have to pass the home shard's
admission queue, which they now bypass with a bound of 16 MiB, and a client would have to learn of a lost push sooner.
