# Only a command lowers an expiry floor of a1e7bf5d

**Problem.** a1e7bf5d recorded a shard's expiry floor, but not which timestamps below it were used. If that floor is in the future,
either its clocks were ahead or today's are behind, and [nothing stored tells which](../bugs/clocks-and-ids/upgrade-with-slow-clocks.md).
b781a51f assumed the former and lowered the floor. With slow clocks, an expired request then executed again. `legacyFloorMs`, which narrowed
that case, refused new requests after a clock step. Three tests of `LegacyExpiryTest` were expected to fail.

**Design.** Every timestamp below such a floor counts as used: the shard's set of used timestamps gets the interval from 0 to the floor.
The existing rules keep used timestamps expired wherever the floor goes, and carry them through moves and backups. So corrected
clocks resume the writes without a command, and no new state is stored.

If the expired interval that starts at 0 ends over 61 s in the future, no request ID is admissible. `status` and the refusal then name
`reset-expiry-floor`, which cuts the interval at 60 s from the present, in the shard's own set and in those of its inherited ranges. IDs up
to there can have been refused or executed, so writes resume 60 s later. The command answers after the commit, needs
`--clocks-are-correct`, and refuses if its own clock differs from a leader's by over 60 s.

| Option | Verdict |
|---|---|
| Keep `legacyFloorMs` as a floor that only the command lowers | A second floor in every move, backup and check. Not built. |
| Let writes resume at once after a reset | An ID that got `REQUEST_EXPIRED` a moment before could execute. Not built. |
| Record the reset in the directory | A shard could apply it much later, under other clocks than the operator checked. Not built. |

**Old data.** A floor that b781a51f lowered counts as reset, so its `legacyFloorMs` is ignored. The field was in a nested record, which
cannot change. Inherited bounds therefore have a new key, and `Schema3Bounds` and `Format2Manifest` read the old encodings.

**Limits.** After a reset, an ID that executed under the wrong clocks can execute again when the real time reaches its timestamp. b781a51f
kept those expired if a stored result or the cluster's creation time showed that clients were ahead; in the first case it
refused all writes until then. A range that moves from a shard that is not yet reset to one that is needs the command again.

**Changed tests.**

- `ReleasedWrongTimeTest` and `LegacyFloorScenarioTest` check the refusal, and then reset the floor. `wrong-time-from-init` now waits the 60 s too.
- In `LegacyExpiryTest`, the tests with slow clocks expect new IDs to be refused until the correction, and those with a wrong floor reset it first.
  The two tests with a retention of ten minutes set it before the upgrade, since the lowered floor depends on it.
- `keepsResultIfClocksStepAheadBelowWrongFloor` and `repeatsResultsDuringAndAfterClockStep` expected the refusal of a new ID during a
  clock step. They now expect it to execute.
