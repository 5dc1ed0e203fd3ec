# Restarts renewed the age of an idle shard's retained log

**Found by** a model's independent test of erasure, as a regression of [an earlier fix](wrong-clock-changes-log-retention.md). One of three nodes was down, and another restarted often. Its retained files never expired.

**Cause.** That shard has no leader, so no time is confirmed. Each opening dated the files by the last batch, whose time stood still.

**Fix.** An idle replica with retained files keeps the time that it has reached in the name of an empty file (`TimeMarker`). Without a confirmed time, it advances that by its uptime (`RetainedLogDater`).

**Cost.** One rename without a sync every 10 s, or every second while no time is confirmed. Release 0.4.0 ignores the file.

**Limit.** The replica's downtime counts only once a time is confirmed. Until then, it cannot tell a long downtime from a wrong clock.

**Test.** `ErasureScenarioTest.keepsAndErasesRetainedLogOnTimeDespiteRestartsWhileAnotherNodeIsDown`.
