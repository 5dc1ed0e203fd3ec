# An expired ID waits for the longest retention of any shard

**Found** in the [design of the expiry](../../design/home-record-expiry.md), which listed it as a cost.

**How it showed.** With `resultRetentionMs` at 10 s on two nodes and 600 s on the third, a retry with a computed home got `UNAVAILABLE`
after 25 s, unless its record was on the third.

**Cause.** Every shard must confirm the expiry. One that had never run under the shorter retention could not tell it from wrong clocks,
and cannot trust a value that a client relays.

**Attempt.** In commit 492a42bf, a shard that refused a confirmation asked the other shards for their `RetentionHistory`, and merged the replies as
it does after a move. With the settings above, all 6 retries got `REQUEST_EXPIRED`.

**Why it failed.** A confirmation expires a timestamp for all IDs of a shard, not only for the ID in question. So one shard's outdated retention
became that of all shards. A model's independent test showed it on real processes (`found/retentions/stale-shard-expires-results-of-others`):

- It raised `resultRetentionMs` from 10 s to 600 s while one shard was paused for 80 s. After a late call with a computed home, the healthy
  shards answered `REQUEST_EXPIRED` for results that they had acknowledged under the new value.
- With one shard's clock an hour ahead, the imported period ended an hour late. Healthy shards expired 10 of 10 results that were 15 s old.

Losing an acknowledged result is worse than a late error, so the commit was undone, with its two messages. The bug is open.

**Test.** `HomeRecordExpiryTest.confirmsExpiryOnShardThatHadALongerRetention` is expected to fail.
`expiresNoResultUnderTheOutdatedRetentionOfAnotherShard` fails with the attempt.
