# An expired ID waited for the longest retention of any shard

**Found** in the [design of the expiry](../../design/home-record-expiry.md), which listed it as a cost.

**How it showed.** With `resultRetentionMs` at 10 s on two nodes and 600 s on the third, a retry with a computed home got `UNAVAILABLE`
after 25 s, unless its record was on the third.

**Cause.** Every shard must confirm the expiry. One that had never run under the shorter retention could not tell it from wrong clocks,
and cannot trust a value that a client relays.

**Fix.** From cluster version 3, a shard that refuses a confirmation asks the owners of all ranges for their `RetentionHistory`, at most once
a second (`RetentionExchange`). It merges the replies as it does after a move, and the client's next attempt succeeds. Its own time still
decides, so another shard's wrong clocks expire nothing. Safety rests on the logged expired timestamps, as before.

**Cost.** Two messages for each other shard and second while a shard refuses. A confirmation expires up to a second of timestamps, so while
the settings differ, other IDs can get `REQUEST_EXPIRED` after the shortest retention of any shard. Before `upgrade finalize`, nothing changes.

**Test.** `HomeRecordExpiryTest.confirmsExpiryOnShardThatHadALongerRetention` and `expiresNoIdUnderARetentionThatEndedBeforeIt`.
On real processes with the settings above, all 6 retries got `REQUEST_EXPIRED`.
