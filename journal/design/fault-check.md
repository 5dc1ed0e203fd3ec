# Checking the guarantees on real machines

## Problem

The simulator runs neither Netty, TLS, threads nor a real file system, and SIGKILL keeps the page cache, so nothing had
tested fsync. The check had to use only what clients send and receive, and to show that it can fail.

## The ticketing checker

| Option | Result |
|---|---|
| The benchmark's interval audit | Only reasoned about. It accepts two reads that are each possible but contradict each other, such as a sold seat followed by an uncharged wallet, and does not check which seats are best. |
| A dependency graph, as for list-append | Only reasoned about. Balances and free seats repeat, so a read does not identify its writer. |
| A search for a serial order against a sequential model | Chosen. It is exponential in concurrency, so a group has 250 requests from 6 workers, and a valid read or rejection is ordered at once without branching. No group of runs 1 to 4 reached the limit of 500,000 states. |

A ticketing write is retried until it has a result, since each open outcome multiplies the search. The price is that
workers pile up on an unavailable shard, so few calls run during a long outage. List-append defers half of its unknown
outcomes to the end of the run, which covers late effects.

Reviewing the list-append checker found one gap: only the simulator's workload checked that scheduled calls ran, so a
saved history could not show a lost one. `HistoryChecker` now does.

## Runs

Five 2-core VMs and a 4-core client on a tunnelled network with a round trip of at least 2 ms; TLS; 5 shards of 3
replicas, so every node leads one shard and follows two. Power loss drops unsynced writes. Log segments of 256 KiB, a
checkpoint interval and a result budget of 1 MiB kept checkpoints and spills frequent. Both workloads ran together.

| Run | Faults | Calls | Violations |
|---|---|---|---|
| 1, 215 s | Power loss of one node, and twice of all (once with slow disks); two-way and one-way partitions; a pause; restored, emptied, slow and full disks; clocks +2 days and -1 hour; packet loss and reordering | 557,165 | 0 |
| 2, 210 s | A destroyed and replaced machine; all disks full; full power loss with a slow, a partitioned and a restored node; the client confined to a minority; lost replies; rolling pauses; two power losses at once; a restart 2 days in the past | 724,648 | 0 |
| 3, 135 s | 41 random faults: power loss, pauses, partitions, slow disks | 381,646 | 0 |
| 4, 130 s | 40 range moves by `isolate` and its undo; a node down long enough to be replaced; full power loss; an emptied disk; partitions; a pause | 379,868 | 0 |
| Control, 22 s | The log's fsync removed; full power loss | 56,515 | 15,664 |

Runs 1 and 2 used 65482c0 plus the checker; run 3
and the control used 90687fc, and run 4 used 56fff63. After runs 1 to 4 every request got a result and `status` was
healthy with no operator action. It was also healthy after the control: only a client can see such a loss.

`bench churn` ran with default settings on 90687fc, with power loss of the hot leader. Each row is one run.

| Hot + background calls/s | Paid p99 per second before the fault | Gap | Shed | Audit |
|---|---|---|---|---|
| 4,000 + 4,000 | 35 to 67 ms | 284 ms | 0 | passed, 449,222 answers |
| 15,000 + 10,000 | 61 to 322 ms | 283 ms | 121,062, so the run is invalid as a benchmark | passed, 940,578 answers |

## Repetition on 492f4e7

The machine sizes, settings and workloads were the same, with the warm-up off. Run 6 continued on the data of run 5.

| Run | Faults | Calls | Violations |
|---|---|---|---|
| 5, 215 s | Those of run 1 | 693,640 | 0 |
| 6, 165 s | 44 completed `isolate` and undo commands, during: power loss of one node and of all; two-way and one-way partitions; a pause; three corrupted checkpoint manifests on one node; a rolling restart by SIGTERM, one node every 15 s | 623,695 | 0 |
| Control, 24 s | All five disks restored from copies 11 s old, which the fault model excludes | 35,640 | 8,487 |

After runs 5 and 6 every request got a result and `status` was healthy with no operator action. Two more `isolate`
commands failed while all nodes were down.

The control without fsync gave no verdict this time. After the power loss every replica reported a damaged log, so no
shard resumed, and the run was ended before the checker's recovery timeout. The restored disks replaced it. So the
repetition shows that the checker detects lost writes, but only the first control shows it for a missing fsync.

## Findings of runs 1 to 6

1. **Range moves multiply stored results.** After run 4, the shards that had exchanged a partition 20 times had 1,200
   to 1,900 result files and the others at most 35, and retries ran at 1,000 to 3,000/s for 15 s instead of over
   10,000/s. From the code: the source keeps its copies, the destination does not deduplicate, and the next move sends
   every copy, so their number follows the Fibonacci sequence. The copies are equal, so no answer is wrong. Fixed
   ([range-moves.md](range-moves.md)): after run 6, the home shard had at most 146 files and the other shards at most 98.
2. **A new leader is slow for 14 s** at the higher rate: as few as 4,050 paid orders/s against 11,400 before. It leads
   two shards, and its gradual recovery suggests JIT compilation on 2 cores, which was not profiled. A likelier cause is
   that both shards were led on one thread ([failover.md](../measurements/failover.md)). This run was not repeated after that fix.
3. `status` said only "electing a leader" while a needed replica answered the operator but was cut off from its peers.
   It now points to the network.
4. A node whose clock preceded the certificates logged only "General OpenSslEngine problem". It now logs the root
   cause; the clock fault was not repeated after that change.
5. Nodes log no elections, so their logs do not explain a failover. A node now logs each term that it leads.

## Extending the check

| Gap | Method | Alternative, only reasoned about |
|---|---|---|
| HTTP | Two of seven clients use it, so one request's retries cross both transports | `HttpURLConnection` silently repeats a POST, which would turn an unknown outcome into `NOT_APPLIED` |
| Access; expired, future and conflicting IDs | One write in 30 is first sent invalid. The search omits that call, so any effect of it breaks the serial order | Checking only the error code misses a refusal that follows an execution |
| Overload | 20,000 workers on one list-append group | A benchmark beside the check: admission is per partition, so the checked calls would rarely be refused |
| A hot shard never waits | `check progress` compares the longest wait of each wallet shard's fans with the pause | A fixed limit depends on the machines |
| A control for fsync | A release that skips every file's fsync once a marker file exists, created 3 s before the power loss | Removing the log's fsync altogether was tried above, and can leave every log damaged |

## Runs on three clusters

Three clusters of seven 2-core VMs, each with a spare VM and an 8-core client, got the same faults at the same time.
Cluster A has 3 replicas, B has 5, and C has 3 with relays. TLS was on, and the round trip at least 2 ms.

| Run | Settings | Faults and commands |
|---|---|---|
| Faults, 275 s | Small segments, checkpoints, result budget and queues | Power loss of one node, and twice of all; two-way and one-way partitions; the clients in a minority; a pause; restored, emptied, slow and full disks; corrupted logs; corrupted result files; one clock +2 days; all clocks -1 hour and +15 s; packet loss and reordering; one machine replaced. B and C ran `deploy`, `isolate` and its undo throughout, with one jar that has its own classes. |
| Clocks, 22 s | The same; ticketing only | All clocks +2 days, a power loss, and the correction |
| Overload, 25 s | The same; 20,000 workers | A power loss and a partition |
| Progress, 20 s | Defaults; a warm-up of 12 s | Three nodes paused for 9 s, which stops three wallet shards. Not on B, whose every shard has a replica there. |
| Operations, 205 s | The same, with `bench churn` at 4,000 + 3,000 calls/s beside the check | A rolling restart by SIGTERM, with partitions, a pause, a slow and an emptied disk; `add-node`; `remove-node` of a running node, across a full power loss, and of a dead node; `deploy` and `isolate` throughout |
| Control, 20 s | Defaults, no warm-up | No fsync for 3 s, then a full power loss |

### 1353dd7

| Run | Calls on A, B, C | Violations |
|---|---|---|
| Faults | 711,750; 581,708; 521,825 | 0 |
| Overload | 449,396; 526,354; 613,318 | **A and C did not recover**; B did after 55 s |
| Clocks | 2,663; 43,431; 2,460 | 0 on B. A and C had still not recovered from the overload |
| Progress | | 0. Fans of paused shards waited 9.4 s, and the others at most 261 ms |
| Operations | 365,040; 289,339; 247,689, and 5.8 million audited answers | 0 |
| Control | 27,806; 23,546; 18,021 | 4,394; 4,368; 3,565 |

**The overload was self-sustaining.** Four minutes after the load, unrelated calls on A and C still timed out, and their
leaders kept changing. It recurred with default settings and no fault. The first guess, a full heap, was wrong: there was
no full collection. Stack samples showed the event loops in two linear searches of the lender, through a partition's
lent rows and through a row's waiters. Both had been assumed short and had thousands of elements, and each repeated
acquire searched again. da64024 replaced them with a sorted map and a hash set. On one machine the same load had shown
only a backlog of 25 s, from calls whose clients had timed out; since 31a11bc such a call borrows no further rows.

No simulation could show this, because code takes no simulated time. `ContentionCostTest` therefore instruments the
engine's bytecode, counts branches and returns, and drains a backlog of 1,000 and of 8,000 calls in one partition:

| Code | Steps per call at 1,000 | At 8,000 | Test (ratio below 1.5) |
|---|---|---|---|
| With the fix | 1,838 | 1,981 | passes |
| da64024 reverted | 32,444 | 249,402 | fails |
| Only the search of the waiters is linear (`scripts/mutate 'is searched for among'`) | 9,835 | 65,978 | fails |
| Only the search of the rows is linear (the same command) | 9,645 | 65,663 | fails |

It checks the cause and not the outage, and misses a loop inside the JDK that never calls the engine. Two options were only
reasoned about: a limit on real time, which depends on the machine, and charging the steps to the simulated clock, whose
verdict would depend on an assumed time per step.

### 65747bf

The round trip was at least 4 ms. C now had three reserved nodes in the first three runs, and its hot event was isolated
in the operations run, which also had one clock at +2 days. A node had one or two relays.

| Run | Calls on A, B, C | Violations |
|---|---|---|
| Faults | 562,459; 647,360; 631,619 | 0 |
| Overload | 816,322; 592,041; 742,437 | 0. New calls were answered within 3 s of the load's end |
| Clocks | 41,079; 38,210; 44,073 | 0 |
| Progress | | 0. Fans of paused shards waited 9.4 s, and the others at most 265 ms |
| Operations | 350,931; 262,825; 266,423, and 5.7 million audited answers | 0 |
| Refusals, 22 s | 100,989; 84,134; 99,931 | 0 |
| Control | 24,731; 21,657; 28,610 | 3,795; 4,390; 4,496 |

After each run but the control, every request got a result and `status` was healthy; after the overload, `status` was
read only after the clock run. 100 deploys and 266 `isolate` commands completed, and 25 failed with a refused
connection. With the application token, six administrative commands and six administrative routes were refused.

In the overload run calls now timed out, and only 5 ended with `OVERLOADED`, so it no longer tested refusals. The
refusal run was added for that: 2,000 list-append workers beside ticketing, while all disks were below
`minUsableDiskBytes` for 10 s. 40,474 calls ended with `OVERLOADED`. A second overload run was stopped before its verdict
to make time for it.

In both controls, a request on B also got no result after the restart. The cause was not examined, since lost fsyncs on
every replica are outside the fault model. A [later simulation](../bugs/tests/unfinished-audits.md#the-request-without-a-result) gives the likely one.

### fa0c338

The round trip was at least 2 ms. C's relays were active in the faults, overload, clocks and operations runs. `check run`
had two further clients beside it, except in the clocks and progress runs. They were written for this round, and are not
in the repository. The overload, limits and saturated runs used only some of their workloads.

| Workload | What must hold | Checked in all |
|---|---|---|
| `cancelEvent`, racing with purchases, holds, refunds, order transfers and `addSection` | Nothing sells after the acknowledgement. Every seat becomes free, and every wallet returns to its deposit | 706 events, 1.7 million orders |
| Holds of 700 ms | No seat is held again before `expiresAt`, and all expire | One event per run |
| Scheduled calls that store their time; a quarter are cancelled | Each runs once, or not at all if cancelled first, and not before its shard time | 783,000 |
| Two deployed versions, one with an appended field | The field survives the other version's writes | 215,943 rows that the newer version wrote |
| Exports of a wallet that transfers keep borrowing | The balance is between the acknowledged and the sent amount | 54,000 pages |
| A retry of each of those writes, from another client after the load | It returns the original result | 4.4 million |
| Deposits by `hotshard call` and by the TypeScript client | The wallet agrees with the reported outcome | 1,850, of which 69 were unknown; 140,000, of which 2,959 were `NOT_APPLIED` |

The faults run now lasted 290 s, and cut the power of the emptied node again 5 s after its start. Four runs were new or
changed:

| Run | Settings | Faults and commands |
|---|---|---|
| Limits, 60 s | `rowMemoryBytes` of 100 MB, `maxQueuedBytes` of 1 MiB, a retention of 180 s; 1,600 writers of large rows or arguments | Power loss of one node and of all; a partition |
| Recover, 90 s | Small segments, as in the faults run | A full power loss after which one node stays down for 64 s; `recover` of each of the 11 stopped shards. No disk was damaged, so nothing may be lost |
| Operations, 330 s | Defaults, with the full warm-up | As before, plus `renew-certificates` before the rolling restart, and a restored disk and a clock at +2 days during it |
| Saturated, 105 s | Defaults, but isolation after 8 s at 5,000 calls/s; `bench churn` at 40,000 + 6,000 calls/s | Power loss of the hot leader, an emptied hot replica and a paused one. On C these hit idle nodes |

| Run | Calls of `check run` on A, B, C | Violations, those of the further clients included |
|---|---|---|
| Faults | 519,459; 555,517; 590,441 | 0 |
| Overload | 662,588; 682,560; 613,504 | 0. New calls were answered within 3 s of the load's end |
| Clocks | 46,926; 44,933; 53,498 | 0 |
| Limits | 60,741; 40,457; 45,591 | 0. None of 1.9 million writes refused for memory and 132,000 for a full queue took effect. 600 IDs expired at an age of 180.0 to 180.6 s |
| Recover | 174,449; 104,191; 176,627 | 0. Without `--accept-data-loss` no shard resumed |
| Progress, on eight nodes and so on B too | | 0. Fans of paused shards waited 9.4 s, and the others at most 287 ms |
| Operations | 498,735; 460,055; 481,287, and 9.9 million audited answers | 0 |
| Saturated | 203,875; 215,648; 231,037, and 20.3 million audited answers | 0. A and B shed 11% and 10% of the hot calls |
| Control | 18,646; 21,723; 23,569 | 3,510; 3,505; 3,942 by `check`, over 5,500 each by the Java client, and over 160 each by the TypeScript client |

Each run ran once. After each but the control, every request got a result and `status` was healthy. 117 deploys and 293
`isolate` commands completed, and 23 failed with a refused connection. The administrative commands and routes refused the
application token, and a node with another cluster's secret could not connect to its peers. All nodes reported the renewed
expiry after the rolling restart. The warm-up of an idle new cluster took 22 to 54 s per node. In the saturated run each
cluster's hot leader had a core reserved for part of the time, and A isolated its event automatically in the last seconds
of the load.

Findings:

1. **The allocation guard can stop code that allocated little.** One node refused to load a deployed jar because it
   "allocated more than 512 MiB", and loaded it 2 s later. That load allocates 12 to 18 MiB. The watchdog reads another
   thread's allocated bytes, which HotSpot computes from two unsynchronized pointers of that thread's allocation buffer.
   A test program with buffers of 16 KiB got 1,617 readings in 22 million that were up to 3.2 GiB too high, often two in
   a row, and none with the default buffers. From the code, a function that lasts two ticks of the watchdog can end with
   `FUNCTION_FAILED` in the same way, which was not observed.
   Fixed in 15fb77a: the function's own thread confirms the reading. With such buffers and a thread that inspected
   `ThreadBudget` continuously, fa0c338 stopped 32 of 125,312 executions of 1 MiB, and 15fb77a none of 128,361. Both
   stopped all 20 that exceeded the limit.
2. **A leader that only its peers can reach keeps its shard.** A node was restarted with a certificate of another
   authority. It opened the connections to its peers itself, and took back its shard, whose calls then ended with
   `UNAVAILABLE` until the test ended 40 s later. `status` showed the node's TLS error, but described the shard as
   "electing a leader". [guarantees.md](../../docs/reference/availability.md) now states this limit.

### 15fb77a

Since fa0c338, a link repeats its loan messages when it first hears the other leader, a leader's grace is restored over
time, and finding 1 is fixed. The machines and clients were the same. C's relays were active in the faults, overload and
operations runs.

The faults run lasted 285 s, and all three clusters ran `deploy` and `isolate`. It replaced no machine. To cause more
elections and repeated loan messages, it ended with pauses of five nodes in turn, and a third full power loss after which
the nodes started 1 s apart. The operations run lasted 295 s. Its renewed certificates were installed too early, so it did
not test a renewal. The recover and saturated runs were not repeated.

| Run | Calls of `check run` on A, B, C | Violations, those of the further clients included |
|---|---|---|
| Faults | 641,960; 480,811; 634,400 | 0 |
| Overload | 759,437; 702,817; 686,638 | 0. New calls were answered within 3 s of the load's end |
| Operations | 490,940; 315,643; 435,296, and 8.5 million audited answers | 0 |
| Progress | | 0. Fans of paused shards waited 9.4 s, and the others at most 311 ms |
| Clocks | 40,692; 32,369; 47,197 | 0 |
| Limits | 90,206; 64,685; 76,876 | 0. None of 429,000 writes refused for memory and 95,000 for a full queue took effect. 600 IDs expired at an age of 182.4 to 184.8 s |
| Control | 20,994; 12,263; 20,219 | 4,070; 2,344; 3,074 by `check`, and over 140 each by the TypeScript client. The further Java client was stopped before its verdict |

Each run ran once. After each but the control, every request got a result and `status` was healthy. 142 deploys and 354
`isolate` commands completed, and 44 failed during the faults, most with a refused connection. The administrative commands
and routes refused the application token. No node logged an allocation violation.

In C's limits run, only 72 writes were refused for a full queue, and 74,565 timed out, against at most 6,798 on A and B.
The cause was not examined. The two workloads choose their partitions at random, so they may have shared a shard.

## Review of the logged identity

The reviewer of [that design](replication.md) wrote none of it, and wrote the simulator's
[returning machines](simulator.md#returning-machines) before reading its code.

**Real processes.** Three nodes ran on one machine behind TCP forwarders, which gave two processes one address and cut the
links. Node 2 was paused and replaced with an empty disk. {0, new 2} and then {1, old 2} each got one purchase.

| Code | {0, new 2} | {1, old 2} | After the partition |
|---|---|---|---|
| b3c411d | Seat 0 | Seat 0 | Healthy; the first buyer's payment is gone |
| With 5f3b9c6 | Seat 0 | `UNAVAILABLE`; old 2 exits with "this process is superseded" | Healthy; the second buyer gets seat 1 |

**The proof.** Each assumption was compared with the code, and tried with an operator's steps.

| Assumption | Attempt | Result |
|---|---|---|
| An ID is presented only after its entry commits | A replacement that only a minority has heard of | No second quorum |
| Several registrations are as safe as one | Two or three of 3 processes, and three of 5, are replaced and return together | No second quorum |
| A replaced directory stops counting | All three old machines restart, intact or founded again | No second quorum |
| A former voter set has a member that refuses | One restored voter, and all nine pairs of intact, empty and newly founded ones; also for the directory | No second quorum |
| Only the founding configuration accepts a founder | Reading | So does the first registration, until it is confirmed. The limit on suspects covers that. |
| Only copies are suspect | Reading | So are undetected damage, and a disk that was replaced before the upgrade |
| An incarnation is one process | Reading | A memory snapshot breaks it, and is now outside the fault model |
| Forcing an intact majority loses nothing | Full restart of 5 voters, one empty and one restored | **False**, see below |

**Findings.** The quorum rule held. The defects were around it:

1. `recover` forced every replica that looked intact, so three of four could elect a leader without the only copy of a
   commit. It was lost in 27 of 50 seeds, and in none before the change, when that shard resumed by itself. `recover` now
   forces a bare majority that includes the most recent log, and no seed loses it.
2. Two histories without a common voter were never reported. They now are, unless one side has only removed nodes.
3. If the restored side's directory reached the higher version, the other nodes adopted it and deleted the only replicas
   of the true history. A delta of one history could also name nodes that the other lacked. A replica now has its
   history compared before it is deleted. By reading, one that cannot open is therefore never deleted.
4. `RandomizedFaultTest` forced replicas whenever one was damaged, which would have hidden a verified majority that
   fails to elect. It now checks that first.

**Changed tests.** The restarts with an empty or damaged disk now expect a forced verification, and still require every
commit. `BacklogTest` and `RestartScenarioTest` keep their limits, and measure more exactly. Three tests got another setup,
so each was run with 200 seeds:

| Failing seeds | Old test and code | Old test, new code | New test and code |
|---|---|---|---|
| `boundsFramesInFlightToStalledFollower` | 0 | 115 | 0 |
| `mergesFramesForOneFollowerOnly` | 7 | 85 | 0 |
| `changesOrderAlone` | 55 | 44 | 106 |

The first two keep their assertions, and now set which follower acknowledges first. The third passed by luck of its seed
before and after the edit, and was rejected. Its replacement, with simultaneous disconnects, passes all 200.

**Seeds.** 17,000 seeds of seven workloads passed on 3ea3b4d. After the findings were fixed, 4,800 others of five
workloads passed on 7aa5565.

## After the rewrite of the hot path

Since b3c411d, replica identity, `recover`, loans, the row store, the executor, call streams and relays were rewritten.
These runs were made by someone who wrote none of that code.

| Promise | Evidence |
|---|---|
| Durability, strict serializability, exactly-once results, true `NOT_APPLIED`, scheduled calls run once, access, online changes | `check run` with both workloads, over Java and HTTP; the audit of `bench churn`, which also reads exports |
| A hot shard waits for no other shard | `check progress` |
| Recovery without an operator | Every request gets a result, and `status` is healthy |
| Replaced processes and voters, a loss of data, shard time, retries across deploys, upgrades | The replays below |

Seven 2-core VMs ran seven shards of 3 replicas with TLS. One 4-core VM ran both clients, with 320 hot connections, and
was nearly saturated, so these runs say nothing about speed.

| Run | Settings | Faults and commands |
|---|---|---|
| Faults, 210 s | Small segments, checkpoints and result budget; no warm-up; `relayFramesPerSecond=500`; 4,000 + 1,500 calls/s | A kill and a pause of a relay and of the hot leader; power loss of its preferred node, and twice of all; two-way and one-way partitions; a paused controller; a restored and an emptied disk; packet loss, duplication and reordering; one clock +2 days; `deploy`, `isolate` and its undo in loops |
| Replacement, 165 s | Defaults; 10,000 + 1,500 calls/s | A paused relay; the hot leader's machine destroyed, and a new one started 46 s later with the `first-start` marker; the same loops |
| Overload, 30 s | Defaults; 20,000 workers | A power loss and a partition |
| Progress, control | As above | |

### First round

| Run | Commit | Calls of `check run` | Audited answers | Violations |
|---|---|---|---|---|
| Faults, without the relay and clock faults. Relays were rarely active, at a threshold of 2,500 | 45330a4 | 340,466 | 1,650,577 | 0 |
| Faults, without the relay's pause and the clock fault | a0bac12 | 322,459 | 1,726,345 | 0 |
| Faults | ddc7be5 | 289,811 | 1,509,084 | 0 |
| Replacement | 81c2eff | 254,416 | 2,295,583 | 0 |
| Overload | 81c2eff | 756,739 | | 0. Calls were answered within 3 s of the load's end |
| Progress | 81c2eff | | | 0. Fans of paused shards waited 9.3 s, and the others at most 280 ms |
| Control | 81c2eff | 22,871 | | 3,811 |

From a0bac12 on, relays were active in about 70% of the status samples of a run with `bench`. After the control, `status`
now names the shards that lack history, and the checker's verdict needed `recover` for those three.

The faults known in b3c411d were replayed with the CLI and HTTP on local processes. Each process had its own name
resolution and TCP proxies, so that two could have one address.

| Replay | Result on ddc7be5 |
|---|---|
| A replaced process returns in a partition | Only the current side sells the seat, and the old process exits. On b3c411d both sides sell it |
| A replaced voter set returns: restored, intact and empty | It sells nothing, and the order survives `recover` |
| A second process of a node; an address that leads to another node | The shard serves, and the second process exits |
| `recover` after two disks are lost under transfers | Each of 40 wallets keeps its own balance, and later transfers conserve money |
| `recover` from a copy that predates `isolate`, or its undo | Each hash has one owner. After the lost undo, the partition is empty |
| Shards restored from different moments | `status` names them until `recover`. On b3c411d it is healthy |
| Retries after a stricter constructor; swapped fields in `application.jar`; a missing class; a missing key; a scheduled call that throws | The original result; three refusals; one execution after the next deploy |
| Purchases 2 ms after `saleStartsAt`; a checkout after a pause | 20 of 20 succeed, against 3 on b3c411d; `HOLD_NOT_FOUND` |
| The C locale, malformed `node.json`, file modes, two hosts | As documented |
| An endless loop through a method reference; a backtracking regular expression | The first is interrupted, and the second stops one node |
| An upgrade from b3c411d, killed under `check run` over HTTP, with a deployed jar, an isolated event and a hold | No violation, the hold expires, and the audit of a run from before the upgrade passes |
| Disks filled by request results, on VMs and 76dfd7a | Writes are refused and resume, and the result files are deleted |

Findings:

1. **Three removed relay settings stopped every upgraded node** whose `node.json` had one. They are now ignored.
2. **Results outlive their retention after a late first start.** With a retention of 40 s, full disks still refused writes
   100 s after the load. The first guess was a fault in the deletion of files. But the expiry floor was 558 s old: it starts
   at the time of `init`, 11 minutes before the nodes, and advances at most twice as fast as real time. From the code,
   downtime has the same effect. With a fresh `init`, writes resumed.
3. `bench --step audit` cannot read a state directory of b3c411d, which lacks `maxRequestIdAgeMs`. The replay added it.
4. **Four replaced tests were weaker than before.** The admission tests had been deleted, and then ported with longer
   limits; 18 planted loan defects no longer matched their source; no scenario tested wound-wait; and `LeaderThreadTest`
   had lost its failover. All four were restored. The old limits on delay apply to the shard's queue. A call can now also
   wait in its client, so `BackpressureTest` allows a latency of 1.1 s in the first 1.5 to 3.4 s of an overload.

### Second round: d2aa89a

| Run | Calls of `check run` | Audited answers | Violations |
|---|---|---|---|
| Faults | 323,386 | 1,490,432 | 0 |
| Replacement | 273,548 | 1,986,648 | 0 |
| Overload, 15 s | 148,207 | | 0. Calls were answered within 2 s of the load's end |
| Progress | | | 0. Fans of paused shards waited 9.2 s, and the others at most 300 ms |
| Upgrade from b3c411d, on one machine | 84,796 | 33,080 | 0 |
| Control | 19,464 | | 3,797 |

Each run ran once, and every replay above passed again, the full disks included. After each run but the control, every
request got a result and `status` was healthy without an operator. 16 deploys and 13 `isolate` commands completed, and
5 failed with a refused connection while all nodes were down.

- In the faults run, the benchmark started late, so no relay was active when their faults were due, and those were skipped.
  The replacement run had both: a pause and a kill of an active relay.
- The replacement run kept its VM. The hot shard's preferred leader lost power, and started about 37 s later with an empty
  disk and the `first-start` marker.
- Both audits passed, but both runs are invalid as benchmarks, with a p99 send lag of 2.0 and 3.2 s.

## Early grants, backups and HTTP batches: 46e9cf6

Since d2aa89a, the row store, the batch format, the result index and the links between shards were replaced. Early grants,
predicted loans, detours, backups, HTTP batches, the SIGTERM drain, the probes and `recover` of all shards were added.

A Node.js client ran beside `check run` and `bench churn`. It was written for this round, and is not in the repository. Its
100 workers buy, refund and transfer orders, and transfer funds among 2,000 wallets. Each attempt uses either the
TypeScript client or a raw HTTP batch, and one in 20 is sent twice.

| Promise | Check |
|---|---|
| Durability, strict serializability, exactly-once results, scheduled calls, recovery, online changes | `check run` with both workloads; the audit of `bench churn` |
| A batch has one line per call, and `NOT_APPLIED` has no effect | The Node.js client abandons such requests, retries all others at the end, and requires exact balances |
| A backup has each transaction whole | In its export, each wallet's `refundableCents`, each event's revenue and sold seats, and `fanOrders` equal the unrefunded orders. The 2,000 wallets' total is constant |
| A backup has everything acknowledged before it began | Each such purchase, refund and order transfer of the Node.js client is in the export |
| A restored cluster repeats results | Retries of those requests return the recorded results and change no balance. After retries of the later transfers too, each has taken effect once |
| SIGTERM answers accepted calls, and exits within 12 s | Each call deposits into a new wallet and is not retried, so a wallet must exist exactly if its call returned `OK` |
| `/health/live` never returns 503, and a draining node is unready | Each node's probes are polled twice a second |

Two clusters of 8 nodes, 8 shards and 3 replicas shared eight 4-core VMs, with three 8-core clients, TLS, no warm-up and a
round trip of at least 2 ms. A had small segments, checkpoints and result budget, `hotBorrowerRowsPerSecond=20`,
`relayFramesPerSecond=200` and 3,000 + 3,000 calls/s. B had the other settings' defaults and 32,000 + 3,000 calls/s. On both,
`status` showed owners waiting for their hot borrowers after a failover, so early grants were in use.

| Run | Faults and commands |
|---|---|
| Faults, 175 s | Kills and pauses of the hot leader and an owner's leader, 0 to 0.8 s apart; a pause of all hot replicas with a kill of an owner's leader; a paused relay; power loss of both preferred leaders' machines, twice; one cut link; an owner's leader cut from only its followers; one-way loss in each direction; a 3 to 5 partition; full power loss; 5 backups |
| Grants, 122 s | Kills of the two leaders 0, 30 and 100 ms apart; of an active relay, alone and with the hot leader; an owner cut from its followers, then power loss of both machines; packet loss, duplication and reordering; 3 backups |
| Operations, 142 s | `isolate` and its undo throughout; SIGTERM to one node every 9 s; full power loss after which one node never returned, and one `recover`; 2 backups |

| Run | Calls of `check run` on A; B | Audited answers | Writes of the Node.js client | Violations |
|---|---|---|---|---|
| Faults | 224,591; 205,439 | 1,341,630; 7,766,482 | 118,700; 108,553 | 0 |
| Grants | 213,911; 206,233 | 967,843; 6,494,024 | 123,470; 113,400 | 0 |
| Operations | 171,581; 78,116 | 1,003,107; 3,651,092 | 98,955; 34,368 | 0 |
| Rolling restart with `status --check` and 2 backups, on one machine | 49,327 | | 66,952 | 0 |
| Upgrade from b3c411d under load, then a backup, on one machine, twice | | | 43,227; 103,483 | 0 |
| Six SIGTERMs under HTTP batches, on one machine | | | 497,624 | 0. None of 12,456 refused or reset calls took effect |
| Control: a backup checked against the writes after it too | | | 66,952 | 19,600 lost writes; 19,586 changed results |

After each run on the VMs, every retried request got a result and `status` was healthy. All 24 backups completed and reconciled. Five
were restored: from 8 nodes to 3, and to 5 with 11 shards; from 4 to 3 with 5 shards; and twice from 3 to 1. In the first
two, the wallets, orders and `fanOrders` were compared with the backup's export, and were equal. Events differed only in
`heldCount`, now 0, and `firstFreeBlockIndex`, as expected once holds expire. 18 `isolate` commands completed, 6 failed after
the power loss, and one was ended after 40 s, during the outage of finding 2. The upgrade was repeated with a longer load,
because the first ended as the new release started. All six benchmarks are invalid as measurements, by their send lag.

No promise was violated. The findings concern time:

1. **`recover` took 30 s for 4 shards and 34 s for 5**, the directory included, while the lost machine dropped all packets.
   The shards were recovered in turn, and none served before the last. The cause was not examined.
2. **A rolling restart on a timer stops shards.** The operations run did not wait for `status --check`, contrary to the
   procedure. On B the restarts overlapped, and the hot shard had no leader for 37 s, of which 14 s followed its last
   replica's start. Exits then took up to 11.07 s, against at most 0.78 s on A.
3. **Backups under repeated faults are slow.** B's took up to 156 s for 875 MB, with up to three running at once. Its last five
   ended after the load, as did A's last, so 14 of these 20 test a cut among concurrent transactions.

Not checked in this round:

- Later commits, which change the TypeScript client's batching, the health routes and a line of `ShardRestore`.
- A control for fsync or for the fence of early grants. Clients cannot see whether a fault lost an uncommitted loan, or whether
  a loan was predicted or took a detour.
- An interrupted restore, a damaged backup, a `deploy` during a backup, and new IDs after a restore.
- Overload, `check progress`, wrong clocks, full, emptied and restored disks, and the full rate of 80,000 + 200,000 calls/s.
- `WARMING_UP` as a probe's reason. The upgrade used only the bundled application, over HTTP.

**Repeated once at 970a57a, on one machine: no violations.** Four nodes had 4 kills, 3 pauses of 3 s and 3 SIGTERMs in 75 s,
under 92,948 calls of `check run` and 122,803 acknowledged writes of the Node.js client. Both backups reconciled. One was
restored to 3 nodes, where 71,989 retries returned their recorded results. A second cluster had 6 SIGTERMs under HTTP batches:
all 462,032 acknowledged deposits took effect, and none of 12,280 refused or reset ones. Not checked: a restore during a move,
the node that `/health` asks, the descriptor limits and the content of the slow-call log.

## Shared outbox rows and the decoder thread: 5f64b5ab

Since 970a57a, the outbox, the dependency rows, the write path, the links' probes and the replica layout were replaced, and
calls are decoded on another thread. The checks are those of the previous round, on one machine: 8 node processes without TLS
or warm-up, with the thresholds of cluster A, `eventLoopCount=3`, and `churn` at 3,000 + 1,000 calls/s for 100 s.

The hot leader, an owner's leader or a relay was killed, paused, partitioned or sent SIGTERM, and all nodes were killed once.
Leaders were also killed 60 ms after their followers were partitioned. Each run isolated the hot event, took four backups, and
restored the last to 3 nodes with 5 shards.

| Run | Faults | Calls of `check run` | Audited answers | Writes of the Node.js client | Violations |
|---|---|---|---|---|---|
| 5f64b5ab | 17 | 305,692 | 641,122 | 98,796 | 0 |
| 4662d4b4, with the same product code | The first 11 | 208,590 | 642,144 | 78,694 | 0 |
| Control, 60 s: a borrower repeats no return to an owner's next leader | The first 5 | | 385,743 | 44,541 | 5 in `check run`; wrong balances in the audit (271) and the Node.js client (9); 3 of 4 backups |

The control's `status` was healthy, and its nodes logged no error.

**Upgrade to 5f64b5ab.** Eight nodes of b3c411d were killed under `churn`, just after they reported 63 lent rows and 7 outbox rows. The
new release kept the replica layout and ended every loan. The benchmark's 50,000 wallets, 105,429 orders and 5,654 `fanOrders`
equalled those that b3c411d recovered from a copy. An HTTP client ran across the upgrade, and its 31,640 retries returned the
recorded results.

Not checked in this round: power loss, since SIGKILL keeps unsynced writes; one-way partitions and packet loss; TLS; overload
and the full rate; more than 8 nodes; reserved nodes, automatic isolation and repair; wrong clocks and faulty disks. The
decoder threads ran only at times, since few frames were large enough.

## Not checked on real machines

- The restored grace under repeated bursts. No run measured when refusals begin.
- Fairness between connections; thousands of connections; relays in a cluster of more than eight nodes.
- Expiry after the default retention of 24 hours, and a certificate that has expired.
- `recover` after the loss of a majority's disks, returning processes and the upgrade, which ran only on one machine.
- Schema changes other than an appended row field.
- A cancellation large enough for 16 MiB of waiting scheduled calls; a fault during an automatic isolation.
- `NOT_APPLIED` from `hotshard call` under faults other than full disks.
- Since b3c411d: five replicas, reserved nodes, `add-node`, `remove-node`, slow and corrupted disks, a
  majority of wrong clocks, memory limits, certificate renewal and `cancelEvent`.
