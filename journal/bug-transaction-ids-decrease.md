# Transaction IDs did not increase in commit order

**Found** by independent testing of application functions, by a model, on a1e7bf5d.

**How it showed.** Eight clients appended entries keyed by `getTransactionId()` to one partition, and each call also updated a wallet
on another shard. A reader that continued from the last ID never saw 24 and 37 of 2,000 entries. With one shard it saw all.

**Cause.** A call got its ID in its first execution, and kept it while it waited for the wallet. Later calls committed first.

**Fix** (`IdOrderingRunner`). A call that has waited runs once more with a new ID before it commits. A discarded execution has no
effect, so the earlier ID matters only if a borrowed row's key depends on it. The call keeps its ID if that is a part of such a key,
or if the new ID makes it miss a row.

**What cannot be fixed.** Let two calls each use their ID in the key of a row on another shard, and let the owner of the lower ID's
row be slow or down. Either the other call waits for it, which stops the partition, or the lower ID commits later, or that call
takes a new ID and borrows again, and can be overtaken every time. So these calls keep their IDs, and the manual says so.

The ticketing application is such a case, since `fanOrders` is keyed by the order ID. It does not rely on the order: a cancellation
scans the orders only after the event can gain none, and the pages of `listOrders` are documented as separate reads. The flash-sale
example scans no table by ID.

**Cost.** One more execution for a call that has waited and uses its ID in no borrowed key, and two if it computes a key from it. A
purchase with a borrowed wallet only compares its keys. Throughput was not measured. The manual no longer promises the same ID in
every execution, which only effects outside the transaction could observe.

**Test.** `TransactionIdOrderTest`.
