# A follower dropped commits that it had acknowledged after asking for its permit

**Found by** `scripts/simulate ticketing 8101585` on 1ac86ed5: "drops its memory, although index=282 has only copyCount=1". It was never released, and no simulation lost data through it.

**Cause.** A rebuild permit proves that others store one entry that follows the request. That suffices for a closed replica. A follower with a damaged result file stays open, and goes on acknowledging.
If it was the faster follower, the latest commits had only the leader's copy once it dropped its own.

**Fix.** Once that entry has shown that the others complete their writes, the leader's commits stop counting this incarnation of the follower. The permit follows when the others store every commit.
Each request renews the exclusion for ten election timeouts, unless the others have become unreachable.

The first version let the exclusion expire, and then started again. A model's independent test, with an fsync of 1.2 s on the other follower, showed commits that stalled for 33 of 45 s, and no repair
(`reproductions/found/permits/slow-follower-repeats-exclusion`).

| Rejected by reasoning | Why |
|---|---|
| The follower takes a permit only if it covers its whole log, as for a discard | Under load, the faster follower would never get one |
| The follower stops acknowledging when it asks | With the other follower down, no permit comes, and the shard would stop |

**Cost.** A commit compares one more node ID for each follower. If the other follower's disk hangs just then, commits wait for it, as they would after the permit.

**Test.** `ResultFileRepairTest.rebuildsFollowerThatStoresEntriesBeforeTheOtherOne`, whose four cases failed without the fix, and `rebuildsFollowerBesideOneWithASlowDisk`.

**Open before cluster version 3.** No leader grants permits then, so a follower with a wrong checksum reopens at once, as in release 0.4.0. `scripts/simulate ledger 10302327` found that on b51281bb, and
`keepsCommitsThatTheOtherFollowerLacksInClusterVersion2` is expected to fail. Waiting instead [was tried](../storage/checkpoint-lists-damaged-result-file.md), and a shard then needed `recover`.
