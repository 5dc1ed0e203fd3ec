# Request identity from bytes

## Problem

A result is stored under its home partition, with a fingerprint of its arguments. Both depended on application code: an HTTP
front end ran the constructor before it encoded a call, and `homeIn` is a lambda. So each write with a recent ID also ran the code of
every retained version, on five paths that each handled quarantines, CPU limits and stack overflows. The simulator ran none of
them. Two known issues remained: a reused ID got the first result if a replaced constructor equated the arguments, and a Java retry of
an HTTP call got a conflict.

## Design

- The front end transcodes JSON by the schema. If only an earlier schema accepts a write, it sends a call that can only return a stored result.
- A result has the fingerprint of the sent bytes, and of the constructed ones if they differ. A retry matches if one of its two equals one of those.
- The schema has each function's home rule: an argument, a constant, or computed. `deploy` refuses any change of the rule.
- A write with a computed home commits a home record in the partition of its function and request ID. The record is an ordinary
  result whose reply is a redirect, so it needs no code for expiry, moves, disk lookups or cancellation. The client follows it.
- A shard redirects any call that arrives at the wrong partition. A Java client with another `homeIn` used to get `UNKNOWN_FUNCTION`.

## Choices

**Finding the selector's bytecode.** A lambda object does not name its method. A stack walk from `homeIn` fails for a selector that
passes through a helper, and running the selector on samples had already caused bugs. A serializable lambda does name its method. So
`homeIn` has an overload for a serializable interface, and the class loader makes the `ToLongFunction` lambdas of existing jars serializable.
The inference accepts only straight-line code. A false "computed" costs a commit, whereas a false "declared" would misplace results.

**Detecting that a constructor changed the arguments.** The first version encoded the arguments again whenever they had an array, since a
constructor can sort one in place. I guessed 10 ns. The leader's CPU time per call of `sellout`, in alternating runs on a shared machine:

| Build | ns | The commit before the change, in the same runs |
|---|---|---|
| Encodes again if the record has an array | 481, 497, 420; 478, 471, 438 | 421, 424, 380; 405, 387, 391 |
| Encodes again unless the bytecode only reads the arrays | 296, 306, 292 | 352, 350, 310 |

Allocation and log bytes were equal. `SeatRequest` kept its array and the sorted copy in one variable, which the analysis does not
separate, so it was rewritten. A deployed copy of the earlier ticketing jar still takes the slower path.

**Home records in backups.** A record commits before its result, but its shard's copy can end earlier. The plan was that the home shard
logs a dependency on the record's shard. That position would come from a client, and a wrong one stops the loans between two shards.
Instead a result notes that a record points to it (5 bytes), and `restore` derives the record. The random simulation missed the removal of
this code in 60 seeds, probably because its loans make the copies depend on each other. `RequestIdentityTest` has a scenario without loans.
Without home records, 14 of 15 seeds fail.

**A deploy between the record and the execution.** The call executes in the recorded partition, as a scheduled call does. If the new code
needs a row of its new home that is not lendable, it stores `FUNCTION_FAILED`. A second record that forwards the call would avoid that, but a
rollback could close a cycle.

**A revised application.** The first two releases of ticketing computed the home of `transferFunds`. Refusing the change to a declared home
would keep a cluster that deployed such a jar from ever deploying ticketing again. A `RevisedApplication` may therefore declare it, and that
cluster keeps using home records.

**Results of earlier releases.** `LegacyResultLookup` runs the old jars for IDs up to a bound, which closes once all shards have reported
their time. A call needs it only if its own partition has no result and some old jar has another home rule, or if it conflicts with an
untagged result. So purchases skip it once the jars are loaded. Until the bound has passed, new results carry a tag, which keeps old
constructors from being applied to them. The first version tried the three values of a transfer's `home` only at the recipient;
the released fixtures showed that.

## Remaining costs

- A write with a computed home needs disk space on its record's shard, even if it only deletes rows. Its latency was not measured.
- The two bulk loaders of ticketing have computed homes, so each of their calls takes a further commit.
- While an old jar is missing or its constructor cannot run, IDs within the bound that need it get `OVERLOADED` with `UNKNOWN`, [unless another version finds their result](../bugs/requests/missing-jar-hides-results.md).
- A request of a function that was removed before the upgrade can be cancelled only if [the conversion has recorded its home](../bugs/requests/removed-function-cannot-be-cancelled.md).

## Changed tests

| Test | Change |
|---|---|
| `ReusedIdAcrossClientsTest.repeatsResultOfReplacedVersionsJavaClient` | Expects the conflict. The cluster receives the same bytes as in the other test of that class. |
| `RetryAcrossVersionsTest` | The cases of a quarantined or failing earlier constructor accepted `UNKNOWN`. Two parameterized tests replace them, and require the result. Home changes start from a computed home. The cases of unordered configured jars became concurrent attempts during deploys. A read with another home is redirected. |
| `ReleasedDataTest` | A transfer's retry with another `home`, or none, gets the result. One with another amount gets the conflict. |
| `RetryAfterDeployTest` | Lost the change of a declared home, which `deploy` always refuses |
| `FunctionRoutesTest`, `JsonCallTest` | Lost the cases in which the front end ran constructors or several lookups |
| `RetryTest` | A stored error is marked in the reply, and no longer inferred from its code |
| `WaitingArgumentsTest`, `AccessTest` | Same assertions. One selector no longer captures a value, and one raw frame has a flag. |
| `OutdatedFrontEndTest` | Same assertions. Both jars now have a computed home, so that `deploy` accepts the change. |
| `HomeComparisonTest` | Moved to `SchemaComparisonTest` and `HomeInferenceTest` |
| `HomeChangeDuringDeployTest` | The rollback of a revised application moved to `RetryAcrossVersionsTest` |
| `HomeComparisonTimeoutTest`, `LookupLimiterTest`, `VersionCacheTest`, `UpgradeReloadTest`, `VersionedCallTest`, `AttachedRetryVersionTest`, `TransferRetryTest`, one case of `LookaheadDecoderTest` | Deleted with the code that they tested |
