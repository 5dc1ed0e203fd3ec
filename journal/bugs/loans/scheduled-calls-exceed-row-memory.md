# Scheduled calls took a row's owner past its memory

**Found by** a model's independent test of the limits.

**How it showed.** 200 scheduled calls inserted 240 MB into lendable rows of a node with `rowMemoryBytes` of 64 MiB.

**Cause.** `DueCallExecutor` ignored the growth allowance of the grants, which clients' calls obey.

**Fix.** Such a call stays pending, and is retried with the backoff of a failing call. It does not hold up its partition's later calls. It may still
add 15 bytes, so that it can change a number, as a refund does.

**Cost.** The call counts as failing while the owner is full.

**Test.** `LimitScenarioTest.keepsScheduledCallPendingUntilTheOwnerOfItsRowHasMemoryAgain`.

## Several borrowers

**How it showed.** In `LinkMemoryTest.refusesGrowthBeyondOwnersSpareMemoryBySeveralBorrowers`, two stored 25.6 MB in an owner of 16 MiB. The first had been offered all the spare memory, and the second half of it again.

**Fix.** `GrowthReservations` reserves each allowance until the loans that can have used it have ended. With n borrowers, a grant offers 1/(n + 3) of what the others
have not reserved. It offers at least 1 MiB, so that an unavailable borrower stops no other, and 64 MiB to a sole one. It never offers more than before, 1/n of the spare memory. No message changes.

**Cost.** Allowances are smaller: a sole borrower gets a quarter of a large spare memory, and n busy ones about half of it together. A call that exceeds its shard's allowance gets `OVERLOADED`, and succeeds after a later grant.

**Tests.** That test, and `GrowthReservationsTest`.

**Open.** The minimum and one call per borrower are not covered by spare memory. A new leader does not know its predecessor's allowances. The owner's own calls ignore the reservations, since an unavailable borrower would otherwise stop them:
`LinkMemoryTest.refusesGrowthBeyondOwnersSpareMemoryByBorrowerAndOwner` is expected to fail.
