# Results expired late after an idle period or a late first start

**Found** by independent testing of storage and of full disks, by a model, on a1e7bf5d.

**How it showed.** With a retention of 5 s, an ID expired after 40 s if the shard had been idle for 70 s and had then changed its
leader. Nodes that first started 90 s after `init` refused writes on full disks for 45 s instead of 20.

**Cause.** A shard without results does not log its expiry floor, and a new one starts from `creationTimeMs`. The floor advances at
most twice as fast as the shard runs, so that a wrong clock cannot delete results, and the lag took as long again to vanish.

**Fix.** While a shard has no result, the next one lets the floor catch up at once (`RequestExpiry.recordResult`). That deletes
nothing. The floor goes no further than both the clocks at the start of the term and the ID's timestamp allow. Logging the
floor on idle shards was not built, since it does not help a first start.

**After an outage** of a shard that has results, the floor must lag at first: an outage cannot be told from a restart with clocks that are
ahead, which must not delete results. Once a leader has run for a whole retention, the speed limit protects nothing any more, so the floor
catches up, as far as the clocks' lowest offset in that term allows. The results from after the outage therefore expire on time. A new
leader starts that wait again, while the floor keeps its double speed.

**Cost.** None that was measured.

**Tests.** `WrongClockScenarioTest.expiresResultOnTimeAfterIdlePeriodAndFailover` and `TimeAnomalyTest.expiresResultOnTimeAfterOutage`.
