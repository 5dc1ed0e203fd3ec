# The snapshot of an always lent partition was read and discarded repeatedly

**Found by** a model's independent test of the change feed. Calls kept borrowing rows of a partition of 120 MB. After 30 s, its snapshot over HTTP had at most 62% of the rows.

**Cause.** Snapshot rows are withheld with their partition's changes. The scan continued until the consumer discarded them all, which also cost a replay.

**Fix.** The scan pauses at the limit on withheld bytes. While a snapshot is withheld, the consumer discards only at twice that limit.

**Cost.** A consumer can then hold 8 times its buffer, which is 8 MiB for an HTTP stream. Such a snapshot still advances by only 4 buffers for each gap between loans: that
test took 14 s over HTTP on a loaded machine, against about 5 s without loans.

**Test.** `FeedLoanScenarioTest.pausesAWithheldSnapshotInsteadOfDiscardingIt`.
