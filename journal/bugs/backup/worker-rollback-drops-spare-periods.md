# A worker of release 0.4.0 dropped the spare periods

**Found by** a model's independent test of erasure. Times beside a stopped spare shard became unrestorable for good once a worker of 0.4.0 had run.

**Cause.** Only the last catalog counted, and 0.4.0 rewrites it without the periods.

**Fix.** A worker with periods leaves a marker under `spare-periods/`, which 0.4.0 ignores. If a later worker finds a catalog without periods, a binary search finds the marked worker's last object, and with it the periods (`SparePeriodLocator`).

**Cost.** One listing when a worker starts, and one small object for each slice.

**Limit.** Those times are restorable again only once a worker of this release has run.

**Test.** `SparePeriodLocatorTest`.
