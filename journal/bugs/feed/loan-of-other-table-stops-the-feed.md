# A lent row of another table stopped the feed

**Found by** a model's independent test of the change feed. A borrower was down with a row of one table, and a healthy one kept borrowing rows of another table in
the same partition. A new feed of only the second table failed with `UNAVAILABLE`. A running one got no gap between overlapping loans.

**Cause.** The owner followed each partition's loans of all tables together, whereas a consumer counts only those of its tables.

**Fix.** A sample of `LentPartitions` selects tables. A `Locate` gets samples of its own tables. Once a loan is overdue, the partition's other tables get one too.

**Cost.** Each lent and returned row of a sampled partition updates all its samples, usually one.

**Test.** `FeedOfOneTableTest`.
