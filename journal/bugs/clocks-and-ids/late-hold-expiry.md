# The holds of a burst expired late

**Found by** a comparison of the documents with the product, by a model.

**Symptom.** Holds are to expire within 200 ms of their time. On three nodes that shared four cores, 60,000 holds that were taken
in 231 ms left `heldCount` up to 291 ms late, and 200,000 that were taken in 574 ms up to 1,433 ms. Until then, their seats cannot be
bought. A checkout is refused on time.

**Cause.** Each call that a client schedules adds a permit to start one due call unpaced, but `DueCallPacer` keeps only 1,024
permits. Holds that expire after their sale has ended are therefore paced like a backlog, at about 100,000/s.

**Fix.** `ReservedPermits` counts the calls that clients have scheduled for each future 100 ms, and as many calls of that
interval start unpaced, unless they borrow rows. A larger pool of permits was rejected: a cancellation's refunds would use those of the open holds.
The same bursts were then at most 5 and 12 ms late, and a concurrent read took at most 24 ms.

**Cost.** One lookup in a sorted map for each scheduled call, and at most 5 MB of heap per shard. The calls of a burst delay clients
as the burst itself did.

**After a failover or a move.** The counts are in the leader's memory, so a new leader paced the holds of its predecessor. Logging them
would add to each batch, and counting the rows would delay the new term. Instead, a call whose ID this leader has not issued gets the
most permits that clients could have reserved, unless it was already due at the start of the term or is over 1 s late. Such calls can
also have been scheduled by other scheduled calls, and are then unpaced too. This was checked only in the simulator.

**Test.** `ScheduledCallPacingTest.runsDelayedBurstWithin200MsOfItsTime`. It has a variant with a restart.
