# A transaction overwrote an imported row

**Found by** a model's review of the manual, which stated it as a limit.

## How it showed
After an import of rows whose keys were transaction IDs of another cluster, each of 20 later transactions replaced one of them.

## Cause
A shard skips to its clock's counter only at the start of a term. Another cluster whose leader was elected later has higher IDs, which this one then reaches.

## Fix
Each import call skips the shard's IDs to the clock's counter. All clusters share the origin, so that passes every ID that a cluster with correct clocks has issued in this epoch, whether the file has it in a key, a field or a string.
The command first sends a call without rows to every shard, because an ID of any shard can become the key of a lendable row. An ID of a later epoch is never reached, since that epoch starts at the clock's counter of its own start.

**A source whose clocks were ahead.** The target can later reach its IDs. I tried twice to continue above the file's integer keys that are at most 366 days ahead, and independent tests showed both attempts to be worse than nothing:

| Attempt | Result |
|---|---|
| Raise the shard that stores the row | Each shard continued directly above its own greatest key, among the keys of the others. |
| Raise all shards, with a margin of a day | An import cannot tell an ID from another number. Two clusters that had imported the same 15-digit keys continued at the same ID, and 460,000 rows were overwritten. |

An import now never moves the IDs beyond the clock. A file does not say which columns are IDs, but the later transaction does: it puts a row whose key it has just computed from its ID.

**The third attempt checks that put** (`IdKeys`, `IdDependentKeys.runFunction`). If the row already exists, the execution is discarded, and the call runs again with a higher ID. The number of skipped IDs doubles each time, up to 2^20.
Any ID is legal, so a wrong guess costs only an execution. Nothing is stored, so the check also holds after a failover, a move or a restore, and for earlier imports. A key that is no ID moves the counter only if the counter reaches it.

- A key counts if it is `n * id + k` with `0 <= k < n`, the negation of that, `Long.MAX_VALUE` minus that, or a string with the ID's digits. No other ID gives such a key, so the skipping ends.
- For another shard's rows, the call [reserves an ID](computed-keys-commit-out-of-order.md), which skips at most 2,000 IDs per millisecond.

**Other keys stay open**, such as `id + 1000000000` or a hash. These options were rejected by reasoning, and not built:

| Option | Problem |
|---|---|
| Any key near the ID | A call that updates the row of an earlier ID looks the same. |
| Execute again whenever a call with an ID replaces a row | It doubles the executions of ordinary updates, and never ends for a key such as `"counter-" + id % 16`. |
| Refuse to import keys above the clock's counter | It refuses timestamps in microseconds and card numbers for decades, and cannot see computed keys either. |

**No complete fix exists.** The engine sees only the keys that a function puts for the IDs that it tries.

1. Function A writes a ring buffer, all of whose slots were imported. Every ID replaces an imported row, and the program is valid. So the engine must commit after finitely many IDs.
2. Function B gives each ID its own key. It agrees with A on those IDs, and the source has issued them, so the same rows were imported.
3. The engine sees the same executions, and commits B's overwrite too.

A bounded search would find a free ID for most offsets and hashes. It was not built. It needs a read for every insert of a call with an ID, and a nearly full ring buffer would skip millions of IDs in each call.

**IDs of a later epoch** are [another bug](new-ids-sort-below-imported-ids.md).

An imported ID can also be issued again if the transaction does not put that row.

A new epoch for each import, as for a restore, was rejected: there are 894, and each one lowers the factor by which an application can multiply an ID.

## Cost
An import needs every shard at its start, and one more commit on each. No format changes.

The check reads the store once for each such put, and for each put with a string key after `getTransactionId()`. In `scripts/benchmark-executor`, on a busy machine and before the check of strings, the leader's time per call rose by 3 to 6%:

| Mix | Old/new, in ns |
|---|---|
| `sales` | 1136/1172, 1075/1122, 927/986 |
| `churn` | 1820/1896, 1668/1743 |

## Tests
`ExactImportTest` and `ImportedIdTest`. `keepsImportedRowsWhoseKeysHaveOffset` and `continuesAboveIdsOfRestoredSource` are expected to fail.
