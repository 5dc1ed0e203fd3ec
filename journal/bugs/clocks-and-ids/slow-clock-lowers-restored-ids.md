# After clocks were behind, a restore issued IDs below those of the old cluster

**Found** by independent testing of [the fix for repeated IDs](restore-repeats-ids.md), by a model. It was never released.

**How it showed.** After a backup, two clocks were 1 h behind for 3 s, and the cluster restarted. Its IDs were then above those
of a cluster that was restored later.

**Cause.** A counter that is ahead of slow clocks looks like one that followed fast clocks, and lowered the origin for good.
After the correction, the next term skipped 1 h of IDs.

**Fix** (`IdCounter`). The shift of the origin is logged separately. A step of the clocks forward reduces it to what the counter
still needs, and a term drops it if the counter is below the clock's ID without it. A move does not pass it on.

Shifting only when the shard's time decreases was not built: it does not help if all clocks are behind.

**What remains.** A new term cannot tell a step from elapsed time.

- If slow clocks are corrected only in part, and the term ends before it logs that, the next term skips too far by that part.
- After clocks were ahead by some error, on this shard or on the source of a move, `recover` from a copy that is older than that
  error can continue below IDs that a later, lost term issued, unless a witness knows them ([journal/bugs/clocks-and-ids/recover-repeats-ids.md](recover-repeats-ids.md)).

**Failed attempts.** Each broke a case that takes fewer faults.

| A new term | Fixes | Breaks |
|---|---|---|
| Reduces the shift to what the counter needs | Both cases | Any recovery soon after clocks were ahead continues in the middle of the lost IDs (`LostIdTest.exceedsLostIdsAfterRecoveryIfClocksWereAheadBeforeCopy`) |
| Never drops the shift | The second case | Two cases of this bug's own test |

**Tests.** `WrongClockScenarioTest.repeatsNoIdAfterRestoreIfClocksWereBehindAfterBackup`. In `LostIdTest`,
`exceedsSourceIdsAfterRestoreIfSlowClocksWerePartlyCorrectedDuringRestart` and `exceedsLostIdsIfCopyIsOlderThanEarlierClockError` are expected to fail.
