# Leads about the limits and the warm-up

**Found by** models' independent tests of the limits, loans and rows. Each fixed lead was first reproduced by its test.

| Lead | Fix | Test |
|---|---|---|
| A function could catch the refusal of a huge number | It is recorded as a violation | `LimitBypassTest.failsCallThatCatchesRefusedEstimate` |
| Reflection bypassed the checks of long JDK calls | `ReflectiveCalls`; method handles still bypass them | `LimitBypassTest.endsLongReflectiveCall` |
| An application's `removeAll` got an operand that was no `List` | `GuardedView` is one | `LimitBypassTest.passesListToApplicationsOwnCollection` |
| `ColumnLayout` counted no step, so a large result quarantined its function | `LayoutSteps` | `LimitBypassTest.interruptsEncodingOfAppendedNestedField` |
| A warm-up kept thousands of 900 KB results pending | It stops generating calls of a function after a result above 64 KiB; the memory was not measured again | `GeneratedWarmUpTest.omitsFunctionAfterLargeResult` |
| A warm-up wrote audit lines | Its threads are muted | `MutedAuditLogTest` |
| A stream that failed to start was finished twice, so a stopping node could miss a request | It is finished after its start | `FailedStreamTest` |

**Open.**

- `ColumnLayout` still allocates a node for each value.
- A cache in an instance field or a lambda is [static data](../memory/static-data-halts-node.md) by another route, and as unbounded.
- A `Scanner` matches in its own buffer, so no input that counts steps can be passed to it.
