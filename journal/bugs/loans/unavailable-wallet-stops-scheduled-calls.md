# An unavailable wallet stopped all scheduled calls of a shard

**Found by:** a model's independent test of the engine.

**Symptom.** With 20,000 refunds to an unavailable shard, no other refund ran and no hold expired.

**Cause.** Parked scheduled calls had one limit of 16 MiB, at which the shard started no others.

**Fix.** `DueCallShares` limits them for each awaited shard. A call above its share keeps its row for a retry pass, and does not count as failed.

**Cost.** Each pass executes the postponed calls again, within the pace.

**Test.** `ScheduledCallFairnessTest.continuesOtherCallsWhileOwnerIsUnavailable`.
