# Scheduled calls took a row's owner past its memory

**Found by** a model's independent test of the limits.

**How it showed.** 200 scheduled calls inserted 240 MB into lendable rows of a node with `rowMemoryBytes` of 64 MiB.

**Cause.** `DueCallExecutor` ignored the growth allowance of the grants, which clients' calls obey.

**Fix.** Such a call stays pending, and is retried with the backoff of a failing call. It does not hold up its partition's later calls. It may still
add 15 bytes, so that it can change a number, as a refund does.

**Cost.** The call counts as failing while the owner is full. Grants still reserve nothing, so several borrowers can together exceed the spare memory.

**Test.** `LimitScenarioTest.keepsScheduledCallPendingUntilTheOwnerOfItsRowHasMemoryAgain`.

## Several borrowers (open)

**How it showed.** Two stored 25.6 MB in an owner of 16 MiB. The first had been offered all the spare memory, and the second half of it again.

**Attempts.** `GrowthReservations` (commit 5533d362) reserved each allowance until the loans that could have used it had ended. With n borrowers, a grant offered 1/(n + 3) of what the others
had not reserved, at least 1 MiB, and up to 64 MiB to a sole borrower. That kept two borrowers within the owner's memory.

A model's independent test then [paused a sole borrower](../../../reproductions/found/saturation/paused-borrower-delays-scheduled-calls/README.md). Another shard's scheduled calls inserted 31 MB
into an owner with 63 MB spare, and a third were pending after 12 s. Without reservations, all ran in 0.4 to 0.7 s.

Commit ba33e23e gave a sole borrower only its quarter. The calls took 7.5 s in one run, and `LinkMemoryTest.refusesGrowthBeyondOwnersSpareMemoryAlthoughAllRowsAreGranted` failed:
a sole borrower was refused after 2.4 MB of 8 MiB.

**Why they failed.** An unavailable borrower keeps its reservation, and a call beyond a smaller allowance is refused although the owner has memory. So the reservations were undone.
Letting such a call wait for the acknowledgement of earlier returns was not tried.

**Tests.** `LinkMemoryTest.refusesGrowthBeyondOwnersSpareMemoryBySeveralBorrowers` and `refusesGrowthBeyondOwnersSpareMemoryByBorrowerAndOwner` are expected to fail. The attempts did not address the second.
