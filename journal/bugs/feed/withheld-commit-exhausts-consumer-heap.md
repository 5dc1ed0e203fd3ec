# A withheld commit exhausted the consumer's heap

**Found by** a model's independent test of the change feed. While a borrower was down, local calls wrote 400 MB to 8 rows of the lent partition. A Java consumer with a
heap of 256 MiB then failed at that commit after each restart.

**Cause.** A page has whole commits, and the clients kept every overwritten value of one.

**Fix.** Of a commit that arrives in parts, Java keeps each row's last change of each type (`PageCollector`). TypeScript and Kafka do so beyond 8 MiB of a page.
The manual already allowed a commit to show only a row's last value.

**Limit.** The distinct rows of one commit must still fit in the client's memory. `hotshard changes` and HTTP stream them.

**Test.** `PageCollectorTest`, `HotshardSourceTaskTest.omitsOverwrittenValuesFromALargeCommit` and `change-feed.test.ts`.
