# The order-sync example did not confirm an order that it first saw refunded

**Found by** a model's independent test of the change feed's consumers.

**How it showed.** After a crash before its first cursor, or a `RESET`, five of ten paid orders got no confirmation. They had been refunded meanwhile.

**Cause.** It stored a refunded order as confirmed. A snapshot shows only the last state, so the result depended on timing.

**Fix.** Every order of the feed is due, unless it already has a row in `confirmations`, as those from before the first start do.

**Test.** `OrderSyncExampleTest.confirmsOrderThatItsSnapshotShowsAsRefunded`.
