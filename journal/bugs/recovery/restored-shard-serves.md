# A restored shard served its old state while `status` was healthy

**Found by** independent testing of operations, by a model.

**Symptom.** All three nodes of a shard were restored from copies.

- With the new owner of an isolated event stopped, the former owner sold a seat a second time.
- With no move, a deposit was gone, although four other nodes had kept running.

**Cause.** To a shard, a restore of all replicas is a power loss. Other shards recorded its position only when they exchanged
loans or moved ranges, and compared it only at first contact, while the shard already served.

**Fix.** Up to 8 [witnesses](../../design/shard-history.md#witnesses) record each shard's committed position. A shard that resumes without a
verified majority asks them before it serves, and serves nothing until `recover` if it lacks a position.

| Option (reasoned, not built) | Why not |
|---|---|
| Store positions in the directory | The same event often restores the directory. After a power loss, one dead node can stop it, and every shard would wait. |
| Ask all nodes | A million frames and handshakes after a restart of 1,000 nodes |
| Wait for the witnesses without a limit | Two dead nodes would stop shards that have no replica on them |
| Reply only after a witness has the position | A further round trip for each commit, and a further dependency |

**A failed attempt.** At first every missing position stopped the shard. Copies that had served a second history behind a partition
then stopped the first history too, once the partition healed (`ReturningVotersScenarioTest`). A position that is later than the shard's
last resumption is now only reported.

**A regression,** found by independent testing of this fix: a witness without a conflicting record stored the term of the stopped shard. The complete
copies lacked that term, so restoring them did not help. A leader that serves nothing now only asks for the records
(`resumesFromLaterCopiesAlthoughAWitnessHadMissedTheLostCommit`).

**Cost.** The wait of an elected leader after a power loss of 7 nodes, in simulated time (`WitnessCheckTest`):

| Nodes without a replica of the shard that stay down | Wait | `status` afterwards |
|---|---|---|
| 0 | Under 0.1 s | Healthy |
| 1 | 2 s | Unhealthy until it is started or removed |
| 2 or more | 30 s | The same |

With real processes, 3 general and 3 reserved nodes shared 4 cores of a loaded machine. All were killed and started again, twice for each row.
The figures are the time from the start to the first acknowledged write:

| Reserved nodes that stay down | Before | After |
|---|---|---|
| 0 | 5.8 and 6.1 s | 6.1 and 6.3 s |
| 1 | 5.0 and 5.2 s | 7.4 and 7.8 s |
| 3 | 3.7 and 3.9 s | 34.1 and 34.9 s |

A change of leader during the wait starts it again. An ordinary failover waits for nothing. A busy leader sends 32 small frames a second, and a node with changed records syncs one small file every 2 s.

**What remains.** No running node can know of a loss if all witnesses were restored, as in a cluster of three nodes, or stay down for over
30 s. A busy shard's last 250 ms are not witnessed.

**Why the shard cannot tell.** Compare two runs. In one, the shard's nodes are copied at time *t*, commit more, and are restored from the copies.
In the other, all nodes lose power at *t*, and the shard's nodes start at the same later time. The other witnesses stay down in both. The running
nodes have the same files, clocks and messages, so they act alike: they serve old state in the first run, or never serve in the second, in
which nothing was lost. The timeout chooses the first, since a power loss that destroys nodes is a tolerated fault and restoring a majority is not.
`status` is unhealthy meanwhile, and the first witness that returns stops the shard, also after writes and a failover
(`stopsServingWhenWitnessReturnsAfterWritesAndFailover`). If the lost term's clocks were ahead, it can be only reported.

The same two runs apply if all witnesses are restored, but then none returns, and `status` is healthy.

**An attempt for the last 250 ms.** A leader that reported every commit passed the test of that case. It was not kept: it sends up to 8
frames for each batch, and only narrows the interval. A reply can still arrive while its reports are lost, and the witnesses then have the records of
the second run. Only a reply that waits for a witness closes the interval. That was not attempted.

**Tests.** `RestoredNodesTest` (`servesNoMovedPartitionWhileItsNewOwnerIsStopped`, `reportsLossOfSingleShardTransaction`) and `WitnessCheckTest`.
In `UndetectedLossTest`, `servesNoOldStateIfAllWitnessesAreRestored` and `servesNoOldStateIfBusyShardLosesUnreportedCommit` are expected to fail.
