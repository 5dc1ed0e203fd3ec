# A missing earlier jar hid the results that other versions could find

**Found** in the [design of request identity](../../design/request-identity.md), which listed it as a cost.

**How it showed.** While one retained jar was missing, or its constructor could not run, every lookup that needed it got `OVERLOADED`.

**Cause.** The lookup ended at the first failing version, before it had asked any partition.

**Fix.** It asks the partitions that the other versions name, and returns a result with the request's ID and fingerprint. Without one, the
answer is still `OVERLOADED` with `UNKNOWN`.

**Why that remains.** Results are stored by partition and ID, and only the missing selector names the partition. Two histories, in which that
version has or has not executed the request in another partition, give the same answers to these lookups. Executing the request would
repeat it in the first, and cancelling it would be false. Only a scan of all results on all shards could separate them. It was not built.

**Cost.** A lookup that fails first asks those partitions.

**Test.** `LegacyResultLookupTest.findsResultInTheHomeOfAnotherVersionIfAJarIsMissing`.
