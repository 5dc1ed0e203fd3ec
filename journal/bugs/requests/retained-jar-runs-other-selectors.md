# After a rollback, the withdrawn selectors still ran

**Found by** a model's independent test of [retained jars](array-request-executes-twice.md), whose regression it was.

**How it showed.** A rolled back selector of a computed home halted a node, or blocked a new request until its ID expired. Only another function had a `byte[]` home.

**Cause.** A retained jar looked like one from a release without home records, whose lookups cover every computed home.

**Fix.** Its code runs only for a function whose `byte[]` home it can change. Functions without such a home neither look up nor wait for the jar's load.

The list of legacy versions marks the jar with a pair of equal entries. A new field would need cluster version 3, since 0.4.0 refuses unknown ones, and would leave the bug until `finalize`.
Release 0.4.0 writes no equal entries itself, and narrows both alike.

**Cost.** None.

**What remains.** A withdrawn constructor that can change its own home still runs for that function's IDs, up to a minute after the deploy. If it is quarantined, those get `UNKNOWN`.
An unavailable shard extends the minute, because it could still execute the replaced version.

**Tests.** `ArrayHomeRetryTest.runsNoReplacedSelectorOfAnotherFunction`. `returnsResultAfterDeployOfFailingSelectorThatLeavesTheHome` restores the case that
`ChangedArgumentsTest.cancelsNoRequestWhileItsSelectorFailsTransiently` had lost.
