# Scheduled calls took a row's owner past its memory

**Found by** a model's independent test of the limits.

**How it showed.** 200 scheduled calls inserted 240 MB into lendable rows of a node with `rowMemoryBytes` of 64 MiB.

**Cause.** `DueCallExecutor` ignored the growth allowance of the grants, which clients' calls obey.

**Fix.** Such a call stays pending, and is retried with the backoff of a failing call. It does not hold up its partition's later calls. It may still
add 15 bytes, so that it can change a number, as a refund does.

**Cost.** The call counts as failing while the owner is full. Grants still reserve nothing, so several borrowers can together exceed the spare memory.

**Test.** `LimitScenarioTest.keepsScheduledCallPendingUntilTheOwnerOfItsRowHasMemoryAgain`.

**Several borrowers (open).** In `LinkMemoryTest.refusesGrowthBeyondOwnersSpareMemoryBySeveralBorrowers`, two store 25.6 MB in an owner of 16 MiB. Reserving each
allowance was rejected without a trial: an unavailable borrower with one loan would keep all the spare memory from the others.
