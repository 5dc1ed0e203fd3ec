# A feed with a snapshot omitted commits that followed its first page

**Found by** a model's independent test of the change feed. A feed started while a shard had no leader. Holds that were created and released before the consumer resumed
never arrived.

**Cause.** A range with a snapshot could be in the first cursor without a log position, and was then located when the consumer resumed.

**Fix.** A new feed has no page, and reads nothing, until every range is located. Reading earlier could also fill the buffer, which stopped the remaining `Locate`
requests.

**Cost.** A snapshot cannot start while a shard of its slice is unavailable.

**Test.** `FeedAvailabilityTest.hasNoFirstPageBeforeEveryRangeOfASnapshotIsLocated`.
