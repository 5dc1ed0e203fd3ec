# The history check and the regression scripts after the correctness fixes

The history check and the reproduction scripts of earlier bugs drive real processes, and were written for earlier releases. Where one
asserted a behavior that has changed since `b781a51f`, or missed its trigger, a copy ran in its place. This entry names every copy. The
copies ran on `02072e5a`, on 7 cores of a loaded machine.

## The history check

| File | Change in the copy |
|---|---|
| `HistoryRecorder.java` | Omits the removed `home` of `TransferFundsRequest` |
| `Transport.java`, `bridge.mjs` | Send `Hotshard-Single-Delivery: true` and set `singleDelivery`, so that refusals over HTTP are still checked as `NOT_APPLIED` |
| `ticketing.go` | The sequential model requires an event's order and hold IDs to increase. The original did not check their order |
| `claim_ids.go` (new), `main.go` | In every event, such an ID exceeds all that were acknowledged before its request began. A tenth negative control, `idOrder`, complements the small events' IDs; this check and the model both report it |
| `sale.go` | A page of `listOrders` that has an order also has the fan's purchases of that event with lower IDs, even those not yet acknowledged |
| `faults.py` | Runs `idOrder`. `require_health` starts nodes that `add-node` has added meanwhile; see below |

| Scenario | Seconds | Calls | Writes checked as not applied | Result |
|---|---|---|---|---|
| `controls` | 66 | 61,261 | 4,615 | Passed, and all 10 corruptions were reported |
| `faults` | 192 | 357,668 | 23,060 | Passed |
| `five_replicas` | 148 | 402,034 | 8,575 | Passed |
| `relays` | 155 | 447,072 | 2,486 | Passed |
| `expiry` | 167 | 349,892 | 24,204 | Passed |
| `automatic_isolation` | 147 | 246,587 | 8,880 | Passed |
| `large_rows` | 195 | 292,637 | 8,611 | The history was valid, but a wait for `healthy` timed out |
| `large_rows`, the only run with the changed `require_health` | 149 | 279,374 | 3,847 | Passed, with the same seed and the same sequence of restart and `add-node` |

**The timeout is a cost of [waiting for witnesses](../design/destroyed-nodes.md).** All nodes were killed and restarted, and `add-node` completed 10 s
later. Two shards then awaited the new node as a witness. The harness would start that node only once the cluster was healthy, so both waited for 60 s.
The cluster was healthy 4 s after that. The same happens without load: on three nodes, add a fourth, do not start it, and restart the three. A wallet was
still `UNAVAILABLE` after 25 s in 2 of 2 runs. It was served without `add-node`, and by `b781a51f` (1 run each). The copy keeps the limit of 60 s.

In `expiry`, a node logged that `cancelTimer` found no row. It lost that term 60 ms later, and no client received the failure.

## The regression scripts

Of 116 scripts, 104 passed unchanged on `800b19b4`. None of the other 12 showed a bug, and all 12 pass now.

Five needed no copy. They ran `npm install` inside their runner's network namespace, and pass when started directly: `clients/batch-fails-for-one-call`,
`clients/clients-miss-new-nodes`, `clients/typescript-prefers-refusing-node`, `clients/typescript-unresponsive-node` and `leads/typescript-changes-arguments`.

| Script | Change in the copy |
|---|---|
| `loans/changing-row-key-livelock`, `loans/loans-exceed-row-memory`, `review/healthy-while-disks-are-stalled` | Set `faultInjection=1`, which the slow-disk route now requires |
| `loans/fast-clock-starves-busy-row` | Omits the null `home` in two constructor calls |
| `time/known-1.12-transfer-retry-with-other-home` | Sends one ID four times: with `home=SENDER`, without `home`, with `home=RECIPIENT`, and without. Requires `INVALID_ARGUMENT`, `OK`, `REQUEST_ID_CONFLICT` and `OK`, and one transfer. A first draft wrongly expected `INVALID_ARGUMENT` for the used ID |
| `leads/backup-omits-deployed-schema` | Recognizes the deployed jar by its digest, since the manifest has no `versions`. Also requires every backup's running schema to match its jar. 6 backups had the old jar and 3 the new |
| `review/out-of-memory-error-loses-write` | The control names `LoopReplicaDriver.pollReplica` for `ReplicaHost.pollReplica`. The faults are counted again after the last pause, and a missed trigger prints the exit codes |

The last script's trigger needs 32 link frames in one iteration. It was missed once on `800b19b4`, and occurred in 4 of 4 runs on `02072e5a` with the same timing.
Each time, the error was not ignored and no payment was lost. The control passes too.

Two scripts had passed without testing all of their subject. Both copies pass, and fail on `a1e7bf5d`.

| Script | What was missing | Change in the copy |
|---|---|---|
| `storage/slow-link-restarts-transfer` | 0 MB crossed the limited port. Either node can dial, and only the follower's port was limited | Limits all new connections, and requires at least 40 MB on them (42 MB) |
| `review/batch-bodies-exhaust-heap` | The launcher discards `-Xlog`, so the live heap was never measured | Enables the log with `jcmd VM.log`, and requires a logged collection |

No passing script lost its trigger to a renamed class. `leads/swallowed-oom-applies-half-a-transaction` and `leads/swallowed-oom-loses-acknowledged-deletions`
no longer reach an error in a return, so only the injected error tests that.

Two scripts outside the 116 fail as on `b781a51f`, because they assert more than the [guarantees](../../docs/guarantees.md):
`operations/known-1.7-half-applied-after-recover` and `operations/known-2.2-one-empty-disk-and-restart`.

All 116 ran again on `54a603d7`, with the copies above, and passed.

## Simulator seeds

| Seed | Failure | Cause and change |
|---|---|---|
| `list-append` 31001983 and 31014726 | A false report of possibly committed entries | A replica without its checkpoint took an old timeline for one that it had missed. Fixed, with a case in `KeptSuffixTest`. |
| `computed-homes` 31010039 | A witness waiver was called needless | A joint configuration had caused the wait, and ended before the check. The check now uses all voter sets since the shard last served. An independent review found that sound, and slightly looser while voters change. A first guess, a promoted learner, was wrong. |
| `computed-homes` 32003819 | The leader's rows differed from its followers' | The leader had an open batch, which the test for an idle shard did not see. The rows are equal once it is logged, and the final comparison now waits for that. A first version made every wait for an idle shard do so, and 16 tests with wrong clocks or deploys timed out. |

The first three failed among 35,000 seeds from 31000000 on `02072e5a`. The last was the only failure among 100,000 seeds from 32000000 on `54a603d7`.
Both runs mixed all 14 random variants, with 45% of the seeds in the three with a fixed placement.
