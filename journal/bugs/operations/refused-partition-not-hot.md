# No partition was hot while most of its calls were refused

**Found** by the authors' review of an earlier fix, by a model, and listed as a known issue.

**Symptom.** One partition got 5,000 calls/s, of which fewer than 1,000 executed. The console said "No partition is hot".

**Cause.** Only executed calls were sampled. A refusal [names no partition](hot-partition-omits-refusals.md).

**Fix.** A partition with the majority of the executed calls is attributed that share of the shard's refusals, only to decide whether it is
listed. Its rate stays that of executed calls, so automatic isolation is unchanged. After a second with refusals, the first 127 calls
are all sampled, since one in 127 would find nothing on a slow executor.

**What remains.** A partition with half of the executed calls or fewer, or with fewer than 8 per second, is not listed.

**Test.** `RefusedHotPartitionTest`.
