# HTTP requests held more than they were charged

**Found by** a model's independent test of the limits, as leads.

**Symptom.** On a node that was cut off, batches of 64 small calls kept 356 MB live. A watch with a large body kept one of the 64 permits for large bodies. An error and its log line repeated a function name of 1 MB.

**Cause.** A request was charged its body and 1 KiB, whatever its calls and headers. A permit lasts until the response ends.

**Fix.** Headers are charged their estimated size. A watch refuses a body above 8 KiB. A function name is abbreviated to 100 characters.

**What remains.** The calls of a batch are not charged. A charge of 512 bytes each [refused calls to healthy shards](waiting-batches-refuse-other-calls.md). It would need a limit for each shard.

**Tests.** `RequestClassTest`, whose `chargesCallsOfBatch` is expected to fail.
