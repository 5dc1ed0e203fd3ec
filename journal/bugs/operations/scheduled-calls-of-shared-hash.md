# `delete-partition` deleted the scheduled calls of another partition with the same hash

**Found by** independent testing with two IDs whose digests share 64 bits.

## Cause
A scheduled call stored only its partition's hash. Three places took that for the partition: `delete-partition`, `cancel`, and the check of `schedule`.

The search for the whole kind found a second way to share a hash, which needs no SHA-256 collision. The hash is a bijection only within one partition kind, so
for each event there is a fan ID with its hash. Erasing that fan would have deleted the event's hold expiries.

## Fix
The row of a call whose home is a `String`, `UUID` or `byte[]` has the whole digest (`ScheduledCallHeader`), and all three places compare it and the function's home kind.
Integer homes keep the released format.

| Alternative | Why not |
|---|---|
| Run the home selector on the stored arguments | A deploy can change the selector or remove the function, and a call stays with the partition that scheduled it |
| Store the original ID | A selector's result has no length limit |

## Other uses of a hash that were read
| Place | Result |
|---|---|
| `get`, `put`, `delete`, `scan`, the row cache, `import`, `export --partition`, the feed's keys | They compare or deliver the originals, and rows have their table's ID |
| Stored results | An ID that is reused in a colliding partition has another fingerprint, and gets `REQUEST_ID_CONFLICT` |
| Placement, isolation, fair queues, partition locks and a feed's `RESET` | Colliding partitions share them, which changes no answer |
| The check that a table which is not lendable is accessed only in the home | It also admits a colliding partition. That is on the same shard, so the access is still serializable. |

## Tests
`SystemFunctionsTest`: `keepsTheScheduledCallsOfACollidingPartition`, `keepsTheScheduledCallsOfAnotherKindWithTheSameHash`, `neitherSchedulesNorCancelsACallOfACollidingPartition`.
