# `status` was healthy while removed nodes served a shard

**Found by** a model's independent test of recoveries beside removed nodes. It was never released.

**How it showed.** After a restore of copies, two removed nodes returned with a shard and elected one of them. `status --check` passed, although stopping them, as `remove-node` advises, stops the shard.

**Cause.** The survey had begun to ask the removed nodes of a shard without a leader, and counted them as ordinary replicas.

**Fix.** A shard whose record lists a removed node that answers is degraded, and the problem names the node. Its advice first lacked `--shard`, and so gave up the histories of other shards too, as a further independent test showed
(`reproductions/found/markers/advice-for-one-shard-recovers-all`).

**Tests.** `UnownedRangeTest.reportsShardThatARemovedNodeServes`, and `reproductions/found/removals/status-is-healthy-on-removed-nodes`.
