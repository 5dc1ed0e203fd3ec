# A wrong clock elsewhere, or in the past, became a shard's time

**Found** by independent testing of clocks and of operators' reports, by a model, on a1e7bf5d.

| Trigger | How it showed |
|---|---|
| `init` on a machine that is 8 h ahead | Seats were sold before `saleStartsAt`, and holds did not expire. At 25 h, every write got `REQUEST_EXPIRED`. |
| A range returns from a shard with two clocks 8 h ahead | The same, for all partitions of a shard whose clocks were correct |
| Two clocks step 3 days ahead for 3 s | One retention later, every write got `REQUEST_EXPIRED`, also after a restart or a restore |
| Two shards' clocks differ a little (from the code) | A call on a lent row saw an earlier time than the row's previous writer |

**Cause.** The time and the expiry floor were maxima over all that a shard had heard: `creationTimeMs`, the source of a
move, a backup, and its own clocks in the past. Nothing could lower them, and the floor followed that maximum.

## Fix

**The time** (`ShardTime`) starts at the first reading of the quorum. Two promises cannot both hold after a majority was
ahead: a call has seen the wrong time, since that cannot be told from a correct one, so the next call either sees an earlier
time or a wrong one. Standing still sells seats early and keeps holds for as long as the error, which can be years. So the
time now returns to the quorum's, but only if *every* voter's clock is over 60 s behind it. No minority can cause that, and
nor can a majority while one clock agrees with the time. A voter that has not reported for 10 s does not count. The
directory's time never returns, because it numbers the directory's versions.

**The floor** (`RequestExpiry`) follows the quorum's present reading. A shard logs the seconds in which its results'
timestamps lie, as at most 64 intervals. When the floor is ahead of all clocks, it returns, and the used seconds below it stay
expired. So do those of IDs that were refused. One "highest deleted timestamp" would not do: if the clients were ahead too,
the deleted results lie in the future, and the present is a gap below them.

**A move or a restore** (`InheritedBounds`) passes the time, the floor and the expired seconds to the range only. They are
dropped by the same two rules, or when the shard's own values imply them, which with correct clocks takes milliseconds.

**A loan's** frames carry the sender's time. The receiver follows it if it is at most 1 s ahead of its own quorum.

**Data of a1e7bf5d** has no record of used timestamps. The first leader assumes all up to 60 s from its present, which is how far
an ID may be ahead, and later ones if a stored result or the creation time shows that the clients were ahead. An ID of
such a client is missed only if that release deleted its result and every later one.

| Option | Verdict |
|---|---|
| Refuse a move between shards whose times differ | Leaves a partition on the shard with the wrong clocks. Not built. |
| Accept another shard's time if one own clock has reached it | Two shards share a node, so a minority would decide. Not built. |
| Start the floor at the first quorum time alone | A majority that is ahead from the start would refuse correct clients. It starts at the lower of that and `creationTimeMs`, and catches up with the first result, whose ID confirms the clocks. |
| Delay a loan until the borrower's clocks reach the owner's time | Every loan would wait for the skew. Not built. |

**Wrong guess.** Dropping a floor as soon as it passed all clocks looked harmless, but `RestoreScenarioTest` restores a floor
that is a fraction of a second ahead. The rule now has the same tolerance of 1 s as loans.

**A regression,** found by independent testing of this fix: when all clocks were 30 days *behind* for 3 s, the floor was lowered
too, and then rose at only twice the real rate, so nothing expired for 30 days. A shard now logs the floor that it has given
up, and returns to it when its clocks allow that and no result lies below it (`expiresResultsAgainAfterAllClocksWereFarBehind`).

**The same mistake elsewhere.** The result store and a paused follower also kept the highest floor. The store now follows a
lower one, and a pause notice names the last entry to which its floor applies. A review of this fix, by a model, found
one more case: the replay after a restart applied the old, higher floor to a checkpoint's newer result files
(`SpillingResultStoreTest.replayKeepsRestoredResultsBelowFloorThatWasLoweredLater`). It was not reproduced on real nodes.

**Cost.** System schema 3, backup format 2 and layout 3. Each link frame has 8 more bytes, and a shard that stores results
logs one more row per second, of at most about 1 KiB. The effect on throughput was not measured.

## What cannot be fixed

**A call that was scheduled while the clocks were ahead runs late.**

1. Its function must see the wrong time. Two of three clocks that step an hour ahead give the same readings as two that are
   corrected after all three were an hour behind. There only one clock is wrong, so the shard must follow the two.
2. The function passes an absolute time `d` to `schedule`, and can store or return it, as `holdSeats` does with `expiresAt`. The call
   must not run before `d`.
3. After the correction, the real time is an hour below `d`. If the call runs then, it runs before its time. If it is shown `d`
   instead, it also sees a wrong time on correct clocks.

So each earlier run breaks a promise. It does not help to find out whether `d` was computed from the time, for example by a second
execution at another time: the client was still told that its hold lasts until `d`.
`TimeAnomalyTest.runsCallNoEarlierThanItsStoredTimeAfterCorrection` checks the promise that the expected failure contradicts.

**The time can go back on a lent row.** Let a majority of shard A's clocks be ahead by `e`, and shard B's be correct. A call on A writes a
row, and then a call on B uses it. The first call must be served and see the wrong time, by step 1. The second has four outcomes:

| The second call | Breaks |
|---|---|
| Sees the first call's time | With correct clocks, a call sees a time before its reply. Sales would open `e` early, which is this entry's bug. |
| Waits for `e` | Calls are served while a majority is ahead. `e` has no bound, and one wallet shard would stop its fans' purchases on every shard, also after its correction. |
| Is refused for `e` | The same |
| Sees B's time | Only the order of two shards' times, which a1e7bf5d did not promise |

A bounded wait only moves the limit of 1 s. `TimeAnomalyTest.showsCorrectTimeOnRowThatWasLentToShardWithWrongClocks` excludes the
first three outcomes.

**New IDs expire.** While a majority stays ahead for longer than the retention, the floor passes the correct time and refuses new IDs.

**Tests.** `WrongClockScenarioTest` has each case, and `WrongClockSimulationTest` random ones; the simulator had allowed only one
wrong clock. `ReleasedWrongTimeTest` opens clusters and backups that a1e7bf5d left with a wrong time and floor.
