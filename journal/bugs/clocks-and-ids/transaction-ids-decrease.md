# Transaction IDs did not increase in commit order

**Found** by independent testing of application functions, by a model, on a1e7bf5d.

**How it showed.** Eight clients appended entries keyed by `getTransactionId()` to one partition, and each call also updated a wallet
on another shard. A reader that continued from the last ID never saw 24 and 37 of 2,000 entries. With one shard it saw all.

**Cause.** A call got its ID in its first execution, and kept it while it waited for the wallet. Later calls committed first.

**Fix** (`IdOrderingRunner`). A call that has waited runs once more with a new ID before it commits. A discarded execution has no
effect, so the earlier ID matters only if a borrowed row's key depends on it. The call keeps its ID if that is a part of such a key,
or if the new ID makes it miss a row.

**What cannot be fixed.** IDs cannot be both increasing and equal in every execution. Let two calls each use their ID in the key of
a row on another shard, so both have their IDs before they request the rows. Then let the owner of the lower ID's row be down. Either
the other call waits for it, which stops the partition, or the lower ID commits later, or its call is aborted or changes its ID.

**Failed attempt: IDs that increase but can change.** That proof does not exclude these. The next free ID could be overtaken every time,
but a *future* one need not be. In about 140 lines, an overtaken or predicted call reserved an ID for a deadline, at 4,000 IDs per
millisecond, borrowed the rows for it, and executed at that deadline, in ID order. If it was overtaken again, it doubled its lead. No call
waited for another call's owner. `ComputedRowKeyTest` passed in every variant. But an overtaken call keeps its other rows for a second
loan and until its deadline, so a row that many shards need moves more slowly:

| First lead of an overtaken call | Failures among the 7 cases of `BusyRowsTest` | Simulated p99 with one house wallet; the limit is 50 ms |
|---|---|---|
| Twice its wait, at most 32 ms | 6, in three of which calls got no result | 4,537 ms |
| 8 ms | 6 | 1,524 ms |
| 3 ms | 2 | 89 ms |
| 2 ms | 1 | 77 ms |
| 1 ms | 1 | 82 ms |
| 2 ms, with all awakened calls sorted by ID | 1 | 74 ms |

The last variant passed `CrowdTest` and `ContentionTest`, so further work may succeed. It did not run on real processes, and it has
unsolved risks: the counter's jumps exceed the window of early grants (`RESERVED_ID_COUNT`), a key can depend on both the ID and
the time, and each predicted purchase waits for a deadline. So these calls keep their IDs, and the manual says so.

The ticketing application is such a case, since `fanOrders` is keyed by the order ID. It does not rely on the order: a cancellation
scans the orders only after the event can gain none, and the pages of `listOrders` are documented as separate reads. The flash-sale
example scans no table by ID.

**Cost.** One more execution for a call that has waited and uses its ID in no borrowed key, and two if it computes a key from it. A
purchase with a borrowed wallet only compares its keys. Throughput was not measured. The manual no longer promises the same ID in
every execution, which only effects outside the transaction could observe.

**Tests.** `TransactionIdOrderTest`. `ComputedRowKeyTest` is expected to fail.
