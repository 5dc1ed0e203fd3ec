# Failures without an explanation, and tests near their limits

**Found by** a model that reviewed the journal, and by runs of other seeds.

## Tests that depended on their seed

**`SaleStartTest`** failed on 5 of seeds 1 to 12, and on the same five with bff32d59. It read the clock after a wait that advances in doubling steps, so 8 ms could
read as 15. With exact times, the first purchases took 6 to 11 ms, and 8 to 12 without the opening of the links: the duration could not show that defect.
The test now requires that no link frame goes to a follower, which all 32 nodes got with the defect. It keeps the ratio of 3/2 for the sum of six seeds.

**`CrowdTest`** failed with seed 6 on bff32d59 too, with a p99 of 666 ms. The controller had isolated the event, so the test slowed a node that no longer led it,
and met [a defect of isolated shards](../requests/high-priority-calls-wait-behind-parked-calls.md). That now has its own case, and the others run without automatic isolation. Their limits are unchanged.

Seeds 1 to 6 then had a highest p99 of 221, 245, **253**, 175, 186 and 213 ms, against the limit of 250. **Seed 3 still fails**, and in it one slowed leader also
[recovers late](../../measurements/crowds.md#a-slowed-leader-still-recovers-late). One crowd of that seed reaches 288 ms on bff32d59, without any move. The model's stalls of up to 100 ms
[can follow each other](../requests/high-priority-latency.md#second-fix), which is the probable cause. CI runs seed 1.

**`SystemClockKeyTest`** is unchanged. Over seeds 1 to 30, its three cases kept 81 to 92%, 83 to 93% and 75 to 83% of the baseline, against a limit of 75. The last case, which has the least
margin, got about 17% on bff32d59 with seed 1. Its calls cannot commit, and [still take the partition's lock](../loans/clock-key-calls-lock-partition-in-turn.md) between backoffs. The five seeds of CI keep 78 to 81%.

## Earlier failures

| Failure | Explanation | Evidence |
|---|---|---|
| `large_rows` timed out | Restarted shards waited for an added node, which the harness would start only afterwards | `AddedWitnessTest`; no fix exists |
| Two scripts fail on every release | They [assert more than the guarantees](../../measurements/correctness-checks.md#the-regression-scripts): atomicity after `--accept-data-loss`, and service after an emptied disk plus a restart | Not rerun |
| Gaps of over 2 s in `ZoneLossTest` on 1,000 nodes | **Probably** the restart of the hot leader before its repair. The shard then has one data replica until that leader is back. | `ZoneLossRestartTest` stops for the restart's duration plus 95 ms, on 39 nodes. The run of 106 minutes was not repeated. |
| Sharing the commit record's fsync broke the witness tests | They restart nodes in no time, and the simulator delivers frames that were sent before the crash. The change shifted a report into that instant, so a restarted witness counted as continuous. | With 72668c47 on bff32d59, 8 cases of `WitnessCheckTest` fail. With 5 ms between the crash and the start in `restartAllNodesBut`, 7 of them pass; the eighth restarts in no time by itself. One case of `UndetectedLossTest` also fails, and was not traced. |
| An election after a change of `electionTimeoutMs` | [A defect](../replication/shorter-timeout-causes-election.md) can cause that, and is fixed | `ElectionTimeoutChangeTest` |
| A backup had not ended after 35 s of faults and moves | **Unexplained.** A backup waits for each shard's leader, and for no move. | Not reproduced: 295 simulated backups during the moves of 14 partitions, 259 of them with a crash every 3 s, took at most 1.1 s. The moves took up to 76 s. |
| The warm-up's tests failed under load | Its threads have the lowest priority, and its timeouts of 5 s are real time. They still run alone. | Both classes passed once on four cores that they shared with a simulation and other tests |
| A rented node handled 213 packets in one second, with idle CPUs | **Unexplained.** It coincided with the restart of a zone. No steal and idle CPUs suggest the network, or a blocked thread. | [Seen once](../../measurements/tour-day.md); the machines are gone |
