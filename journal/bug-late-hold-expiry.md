# The holds of a burst expired late

**Found by** a comparison of the documents with the product, by a model.

**Symptom.** Holds are to expire within 200 ms of their time. On three nodes that shared four cores, 60,000 holds that were taken
in 231 ms left `heldCount` up to 291 ms late, and 200,000 that were taken in 574 ms up to 1,433 ms. Until then, their seats cannot be
bought. A checkout is refused on time.

**Cause.** Each call that a client schedules adds a permit to start one due call unpaced, but `DueCallPacer` keeps only 1,024
permits. Holds that expire after their sale has ended are therefore paced like a backlog, at about 100,000/s.

**Status.** Open.

**Test.** `ScheduledCallPacingTest.runsDelayedBurstWithin200MsOfItsTime`.
