# Restored results were expired after `settings set`

**Found by** a model's independent test of the archive. A new cluster got 7 days of retention from `settings set`. After the restore, a retry of a 2-day-old request got `REQUEST_EXPIRED`.

**Cause.** The empty shards had set their expiry floors from the default retention, and a longer one lowers no floor.

**Fix.** A shard lowers its floor to the present retention when it pins its ranges, as it does after wrong clocks. That includes the floors that moved ranges have brought. The timestamps
that it has refused, or whose results it has deleted, stay expired. The backup's own floor applies as before.

**Cost.** None. No format changes.

**Tests.** `RestoreScenarioTest.keepsResultsAfterTheRetentionOfTheEmptyClusterWasRaised`.
