# An abandoned shard's last replica returns after a restore of copies

**Found by** a model's second independent test of abandonment. **It is not fixed, and no fix has been attempted.** It needs a restored majority, which is outside the fault model, and release 0.4.0 fails too.

**How it shows.** The general nodes are restored from copies, and two nodes of a spare shard are removed. The third returns with later data.

- The shard is listed again on its removed nodes, and `recover` demands a majority of them. The cause is inferred from `status`: the returning node's record reverts the abandonment.
- If that node's writes of its cached directory had failed, it deletes the replica. `hasEndedKnownUse` takes the cache for the replica's last use, although replicas do not wait for the cache.

**Tests.** `revived-shard-waits-for-removed-nodes` and `outdated-cache-deletes-last-replica` in `reproductions/found/spares`.
