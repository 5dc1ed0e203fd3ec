# A follower dropped commits that it had acknowledged after asking for its permit

**Found by** `scripts/simulate ticketing 8101585` on 1ac86ed5: "drops its memory, although index=282 has only copyCount=1". It was never released, and no simulation lost data through it.

**Cause.** A rebuild permit proves that others store one entry that follows the request. That suffices for a closed replica. A follower with a damaged result file stays open, and goes on acknowledging.
If it was the faster follower, the latest commits had only the leader's copy once it dropped its own.

**Fix.** Once that entry has shown that the others complete their writes, the leader's commits stop counting this incarnation of the follower. The permit follows when the others store every commit.
If they do not, the exclusion ends after ten election timeouts.

| Rejected by reasoning | Why |
|---|---|
| The follower takes a permit only if it covers its whole log, as for a discard | Under load, the faster follower would never get one |
| The follower stops acknowledging when it asks | With the other follower down, no permit comes, and the shard would stop |

**Cost.** A commit compares one more node ID for each follower. If the other follower fails just then, commits wait for the end of the exclusion.

**Test.** `ResultFileRepairTest.rebuildsFollowerThatStoresEntriesBeforeTheOtherOne`, whose four cases failed without the fix.
