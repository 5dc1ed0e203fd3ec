# A cursor needed access to a table that the consumer omitted

**Found by** a model's independent test of the connectors. Nine of ten cursors of `orders` and `wallets` were refused to a token for `orders`.

**Cause.** A replay asked for the loans of all original tables, and loans name partitions.

**Fix.** A cursor lists the tables with withheld changes. If the consumer reads none of those, it asks only for its own tables' loans. A table that is not lendable needs no access either.

**Cost.** A few bytes in a cursor of format 2. If a remaining table has withheld changes and an omitted one is lendable, the Java client and `hotshard changes` are still refused; HTTP continues that cursor. Listing the withheld partitions would leave the cursor's size without a bound.

**Test.** `FeedLoanScenarioTest`, which has the remaining case as an expected failure, and `AccessTest`.
