# Independent tests of cancellations and request identity

All runs used real processes. Each write of the test application counts its executions under a unique tag.

## Finds

Each repeated twice, passed without its trigger, and passes with the fix.

| Find | Cause | Test |
|---|---|---|
| A retry executed twice after a deploy, and an executed request was reported as cancelled | `HomeInference` ignored exception handlers, and methods that an enum constant overrides | `HomeInferenceTest` |
| 5 and 6 of 12 writes with a computed home executed after their cancellation got `REQUEST_EXPIRED` | The home's floor lagged after an outage of 25 s, and the record's shard answered alone | `HomeRecordExpiryTest` |
| A retry of a request of b781a51f got a conflict, after its ID was used for another partition | A new result suppressed the legacy lookup | `LegacyLookupScenarioTest` |
| A transfer that a1e7bf5d stored at its recipient, with clocks 600 s ahead, got `INVALID_REQUEST_ID` | The check of future IDs preceded the lookup. The first fix gave `OVERLOADED`, because the lookup's own calls failed that check too. | `LegacyLookupScenarioTest` |

The second find led to [a new design](../design/home-record-expiry.md).

## Runs without a find

| Run | Counts |
|---|---|
| Concurrent calls and cancellations through Java, HTTP and an nginx that repeats after 150 ms, with keys from transaction IDs and from hot counters. Deploys changed homes, appended arguments, removed functions, and added refusing or looping code. Each run's backup was restored and checked. | 2 runs on 4 nodes: 116,900 requests, 526,290 attempts, 41 kills, pauses and partitions, 25 deploys, 16 moves |
| Results of three jars of a1e7bf5d and of b781a51f, after the upgrade, deploys, a move, a restart, and restores of old and new backups | 2 runs of 8 stages, up to 120 requests |
| An upgrade that also replaces the configured jar, after which each node is emptied | 20 requests |
| TypeScript: `Buffer` views, one shared `AbortSignal`, concurrent cancellations | 2,000 requests, 325 cancelled |

An HTTP retry with the values from before a Java client's constructor got a conflict while the running version lacked the function or refused
the arguments. The manual says so.

## Changed tests

- The `plan.json` of b3c411d had been edited to remove `homeAtRecipient`, which hid that released plans no longer opened. It is restored.
- `LegacyLookupScenarioTest.comparesNoNewResultThroughLegacyVersions` expects the same conflict, now after a lookup.

## A review of the changed tests against b781a51f

| Test | Verdict |
|---|---|
| `FunctionRoutesTest` | Loosened: `UNKNOWN` is the default, so it asserted nothing. It now declares a single delivery and expects `NOT_APPLIED` again. The deleted test of one timeout for all steps hid a regression: a lookup and its version check could take 15 s, and the manual promises 10 s. Both the limit and a test are back. Exceptions of constructors and selectors moved to `RetryAcrossVersionsTest`; `StoredFailureTest` covers a full heap. |
| `OverloadTest` | Loosened in the same way, and restored |
| `ApplicationChangeTest` | Likewise. It had also lost the only check that a refusal is retryable while no shard confirms the version, which `ShardVersionProbeTest` now has. Its wait for the first revision remains: until then a node refuses a jar only after its start. |
| `RetryAcrossVersionsTest` | Stricter where it accepted `UNKNOWN`. Restored: new requests and retries after a deploy ends a quarantine and after a restart; a replaced constructor that overflows the stack; no stored refusal while the running constructor fails; the refusal of another home for a read. The cases of staged constructors, version histories and unordered jars tested deleted mechanisms. |
| `ReusedIdAcrossClientsTest` | The one intended conflict. It also checks the first result now. |
| `ReplacedJarRetryTest` | Its seven cases scripted announcements between nodes with different jars, which no longer exist. It still requires one execution through every node. Its attempts are sequential; `OutdatedFrontEndTest` and `RetryAcrossVersionsTest` have delayed and concurrent ones. |
| `TransferRetryTest` | Deleted with `home`. `ReleasedDataTest` checks one payment for each value of it, and the conflict for another amount. |
| `comparesNoNewResultThroughLegacyVersions` | Newer than b781a51f. It still checks that a legacy lookup cannot read a new result. |
| `OutdatedFrontEndTest`, `AccessTest`, `cluster.test.ts` | Same assertions |
| `proxy.test.ts` | Stricter: an expected failure now passes |
