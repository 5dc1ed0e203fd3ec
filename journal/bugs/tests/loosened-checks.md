# Checks that had been loosened, and fixes without a test

**Found by** a model that reviewed the journal and the tests. Restoring the checks found [one bug](../clients/timeouts-request-directory.md).

## Restored or replaced

| Check | Now | Seen to fail with |
|---|---|---|
| CI ran two crowds | It runs all five | That bug |
| A backup or restore could fail in any way during faults | Only by being killed | A limit of one copy per shard: 14 of 60 seeds |
| A quarter of the seeds took backups, and none while machines returned | Half do, also from a replaced machine | |
| No disk was damaged during a restore | Every fault applies | |
| One replica of five could be damaged | Two can | |
| The simulator forced a verification whenever the replicas' statuses called for it | Its own record must show the restarts that made it necessary | A simulator that counts no restart: 3 of 60 seeds |
| A crash of the JVM counted as a detection | It is an error. One of the 26 defects of rows and results relied on it. | `PartitionIndexTest` detects that defect |
| `FreedRowMemoryTest` trimmed the native heap itself, and its allowance was 62% of the live rows | Another case has only a node's JVM options, and an allowance of 4%. `LauncherTest` reads the option from both kinds of node. | No `TrimNativeHeapInterval`; 2 KiB of padding per row |
| `StreamReceiverTest` allowed one overlapping `HIGH` burst, so the rate of bursts at most doubled | That bound was [given up](../requests/high-priority-latency.md#second-fix). It counts the bursts exactly: 2 per round of one interval, 12 per round of 60, and always 1 without `HIGH` calls. | A constant interval; overlapping `NORMAL` bursts |
| The controller of `UnlistedIsolationRestoreTest` saw 8 times the enforced memory | Each case also runs with the enforced memory | No added shard; a shard for a small backup |
| `InjectedFailureTest` failed only writes to peers | It fails writes to clients too | A connection that catches the error |
| `RowMemorySizingTest` missed a compaction that starts late or is too slow | Deletions and insertions also alternate, which found [a bug](../memory/deletions-free-no-row-memory.md) | Both defects; coarser size classes |
| `RelayFuzzTest` bounded only hops | It bounds frames too, at the original 16 | |

`BackpressureTest` has bounded the latency at 600 ms again since 9fd50b26.

## Fixes that had no test

Each test was seen to fail with its fix reverted.

| Fix | Test |
|---|---|
| A socket loop's task budget | `SocketLoopTest`. It does not check which loops get that budget. |
| Idle peer connections close | `IdlePeerConnectionTest` |
| The syncs of `init` and of configuration files | `ConfigurationSyncTest`. It cannot see that `cluster.json` is opened with `O_SYNC`. |
| Recovery rewrites the bytes that it verified | `LogRereadTest` |
| A waiting backup names its cause; a stalled executor blames no other shard | `WaitWarningTest` |

These tests had never been seen to fail, and do with their fix disabled: `KeyCountTest`, `ScheduledCallRetryTest`,
`DirectoryRecoveryTest`, `UnknownVersionTest` and `QuarantineTest`. A grant's term has a planted defect and a test again.

## Planted defects

All 273 entries applied and compiled at 42babd1c. The tests missed 3 of the 271 that name one, in 22 minutes on 4 busy cores. The random simulation
found its 18 in 18 more minutes, a few commits later. With nine new entries and the changes below, each of the 282 has been detected.

| Missed defect | Why | Detected now by |
|---|---|---|
| A read is not confirmed | An uncommitted batch preceded the read, and withheld it too. The simulation did find it. | `answersNoReadAsDeposedLeaderThatReceivesNoPeerFrame`, which is new |
| A call keeps its rows while it waits for a frozen range | No call held a row when its request was redirected | `returnsHeldRowWhenRequestForSecondRowMeetsFrozenRange`, which is new |
| A restored shard overwrites the record of its loss | A suspended shard replaces no record anyway | `stopsServingWhenWitnessWithLostPositionReturns`, in which the shard has resumed |

## Not restored

- **The simulator still acts as an operator.** After a lost disk and a restart, a shard [must wait](../../design/replication.md), because a
  restarted disk cannot be told from a restored one. For the same reason only 40% of seeds lose disks, and two thirds of the
  replacements precede the other faults: a blocked shard tests little.
- **A second outdated directory, or disk damage beside returning machines,** can remove every copy of a commit.
  `DataLossSimulationTest` and `RangeRecoverySimulationTest` go beyond that limit, and `WrongClockSimulationTest` beyond one wrong clock.
- **Relay frames are not duplicated.** TCP delivers none twice, nothing resends one, and `NOT_APPLIED` relies on that.
- **`RandomizedReplacementTest` does not format all founders.** To replication, they are a new cluster. Only
  [witnesses](../recovery/shard-founded-again.md) can tell, and `WitnessCheckTest` and `UnmountedVolumesTest` test that.
- **The restart test's fairness** would need a limit on real time. `RestartScenarioTest` has it in simulated time.
- **`LeaderThreadTest`, `EffectWriterTest` and the console's height** follow intended changes of the product.
- **`scripts/mutate` and `FullSizeStoreTest`** are too expensive for CI. 26 planted defects take two minutes on 4 cores.

Not attempted: a search for a serial order in the benchmark's audit, the functions that `check` omits, threads, exports and size
limits in the random simulation, the larger group of `SegmentedLogTest`, the setups of three replication tests, and timing
`recover` again beside a machine that drops packets.
