# The feed reported one write twice

**Found by** a model's fault test of the feed. A function deleted a hot row and put it again. If a read followed in the same batch, the `PUT` arrived twice.

**Cause.** The write set had logged the row, but its cache entry stayed dirty. The read refilled that entry, and the flush logged it again.

**Fix.** `RowCache` flushes only an entry that has changed since it was filled.

**Cost.** One store for each changed entry.

**Test.** `ChangeFeedScenarioTest.deliversAPutOnceIfItsRowReturnsToTheCache`.
