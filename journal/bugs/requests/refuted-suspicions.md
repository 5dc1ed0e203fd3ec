# Suspicions about homes and IDs that needed no fix

Models raised these in independent tests of earlier commits.

| Suspicion | Evidence |
|---|---|
| A deploy between an array's home record and its execution stores `FUNCTION_FAILED` | [Fixed since](shards-switch-homes-at-different-times.md): `ChangedArgumentsTest.executesOnceIfDeployChangesTheRecordedHome` |
| A changed `byte[]` home misroutes the retries of a removed or paused function, or lets them be cancelled | [Fixed since](array-result-without-home-record.md): `findsResultWithoutTheConstructorThatChangedItsHome` and `cancelsNoExecutedRequestWithoutHomeRecordDuringPause` |
| At cluster version 3, 0.4.0's `deploy` fails on a constant `String` home | It does, and changes nothing. The upgrade's steps replace the command before `finalize`, and no such rule is stored earlier (`ConstantKeyHomeTest`). |
| Imports of 15-digit keys use up the ID counter | An import [no longer moves it beyond the clock](../clocks-and-ids/transaction-overwrites-imported-row.md): `ExactImportTest.continuesAtItsClockAfterKeysThatAreNoIds` |
| Calls starve after an overflow of `CallTimestamps` | It [no longer overflows](../clocks-and-ids/far-clock-overflows-timestamps.md): `CallTimestampsTest` |
| A remote key such as `"order-" + id` commits out of ID order | The new case `STRING` of `IdDependentKeyTest` passes without a change |
