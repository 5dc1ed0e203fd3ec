# A cursor needed access to a table that the consumer omitted

**Found by** a model's independent test of the connectors. Nine of ten cursors of `orders` and `wallets` were refused to a token for `orders`.

**Cause.** A replay asked for the loans of all original tables, and loans name partitions.

**Fix.** A cursor lists the tables with withheld changes. If the consumer reads none of those, it asks only for its own tables' loans. A table that is not lendable needs no access either.

That still refused a cursor in which a remaining table had withheld changes. So a cursor of several tables now lists up to 64 such partitions, with their first undelivered commits (`WithheldPartitions`). The replay delivers
those commits under the remaining tables' loans alone. Moving each partition's cursor back instead was rejected, because no replica would then check the later position against its history.

**Cost.** 16 bytes for each listed partition in a cursor of format 2. With more partitions, the Java client and `hotshard changes` are still refused; HTTP continues that cursor. A longer list would leave the cursor's size without a bound.

**Test.** `FeedOfOneTableTest`, `AccessTest`, and `FeedLoanScenarioTest`, which has the remaining case as an expected failure.
