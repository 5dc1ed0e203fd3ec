# A stack overflow in a constructor counted as a refusal of the arguments

**Found by** a review of the code and by independent testing of retries across versions, both by models. a1e7bf5d has it too.

**Symptom.** A constructor accepted a long argument while it was compiled, and overflowed the stack after a restart. After a deploy
that changed the home partition, the retry executed twice. Without a deploy, an HTTP retry got `NOT_APPLIED`.

**Cause.** Only [limits](constructor-timeout-skips-lookup.md) and a full heap counted as failures that the first attempt need not have had.

**Fix.** Every `VirtualMachineError` and `LinkageError` now does (`TransientFailures`). The first fix missed the running version's constructor.

**A regression,** found by independent testing of the fix, by a model. A staged or replaced constructor that always overflowed made the running version
refuse new calls. Like a quarantined one, it is now skipped for the IDs that no other version has executed
(`executesNewRequestsWhileAnotherConstructorAlwaysOverflowsTheStack`).

**Test.** `RetryAcrossVersionsTest.executesNoRetryWhileTheFirstAttemptsConstructorFailsTransiently`.
