# A request with a changed `byte[]` home executed twice after a deploy

**Found by** a model's independent test of [home records](array-result-without-home-record.md). Release 0.4.0 has it too.

## How it showed
Requests executed under 0.4.0, whose constructor cleared a byte of their home. After the upgrade, a deploy removed that code. All 10 retries executed again, and all 10 cancellations succeeded.

## Cause
A result from before cluster version 3, or from a Java client, has no record in the partition of the raw bytes. Only the replaced code knew its partition.
Before version 3, a deploy that added such a change hid results too.

## Options
| Option | Verdict |
|---|---|
| Refuse the deploy while such results can exist | It would refuse the rollback of a faulty constructor for a day |
| Write the missing records at `finalize` | A result has only a fingerprint of the raw bytes |
| **Keep the replaced jar for lookups** | Chosen. The lookup for releases up to 0.3.0 already does that, and its list survives backups. |

## Fix
A deploy, a rollback or a node's replaced jar adds the running jar to the legacy versions if it or its successor can change a `byte[]` home (`LegacyVersions.retainReplacedJar`). No stored format changes.

- The lookup of such a function also matches tagged results, by a flag that 0.4.0 ignores.
- While the jar's bound is open, the lookup first checks that the other shard has left the replaced version. The bound closes only after all shards have.
- A call that has followed an array's record looks up too. That covers a result which 0.4.0's Java client stores after two records: `restore` can keep the first record and lose the second.

## Cost
Only applications with such a function pay, including those whose use of the array [cannot be proved harmless](array-change-is-missed.md).

- Each replaced jar stays until its results expire. Writes with a `byte[]` home wait while a node loads it.
- For about a minute after a deploy, and for older IDs, [that function's writes](retained-jar-runs-other-selectors.md) run the replaced constructor on one thread, and read one more partition. One node served about a third of its usual rate.
- While that constructor exceeds its limits or is quarantined, those IDs get `OVERLOADED` with `UNKNOWN`.

## What remains
A deploy by release 0.4.0's command retains nothing, and a leader of that release finds no tagged result. A Java client that keeps the replaced constructor for over a minute sends
[other arguments](retry-conflicts-between-clients.md) than an HTTP retry with the raw bytes.

## Tests
`ArrayHomeRetryTest`, `ChangedArgumentsTest.looksUpResultOfReplacedVersionBehindHomeRecord` and `LegacyResultLookupTest`.
