# `status --check` passed although a shard lacked acknowledged commits

**Found by** a model's review of the manual's exceptions.

**Symptom.** After a restore from old copies, clients got `COMMIT_MISSING`, and `status --check` exited with 0.

**Cause.** Any caller can forge such a report, and [one had blocked a rolling restart](../../measurements/disaster-check.md). So the check ignored all of them.

**Fix.** The check fails on every report. `--ignore-client-claims` restores the old behavior, and the problem's text names it.

The shard cannot tell the two apart. It has lost every record of a real position, and the 20 bytes that released clients echo have no room for a signature.
Judging a position by its term or time was rejected, since a restore can set the clocks back and a forger can choose plausible values.

**Cost.** A caller with a token can again fail the plain check for 10 minutes.

**Test.** `ClientPositionCommandTest.failsCallersThatSawLostCommitUntilRecovery`, which had asserted the exit code 0.
