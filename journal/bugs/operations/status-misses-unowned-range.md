# `status` was healthy while a range had no owner

**Found by** independent testing of moves, by a model, together with [the fault that caused it](../recovery/abandoned-shard-leaves-range-unowned.md).

**Cause.** The verdict judged each shard, and never their ranges together.

**Fix.** If no shard has another problem, `OwnershipAssessment` requires the leaders' ranges to cover all hashes. The shard to which
the directory assigns a gap is `UNAVAILABLE`. Reports are not simultaneous, so a moving range counts as owned, and the check waits until all
leaders' nodes have the same version of the directory.

**Test.** `UnownedRangeTest`. No fault is known to cause a gap any more, so it edits a real node's report.
