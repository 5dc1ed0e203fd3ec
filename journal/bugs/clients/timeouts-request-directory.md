# Timeouts under overload made every client request the directory

**Found by** a model that added the omitted crowds of `CrowdTest` to CI.

**How it showed.** With 2,000 unbatched clients and a timeout of 250 ms, a slowed leader paid 7,345 orders/s under overload,
against a peak of 8,657. The rule is 90%. Four seeds of four missed it, and a1e7bf5d met it on three of three. The leader handled
3,800 frames/s instead of 2,400. A bisection named 493c093b.

**Cause.** [That fix](clients-miss-new-nodes.md) refreshes the directory when an unsent call times out, in case the shard has
moved. Under overload every client has such calls. Each then asked two nodes every second, and connected to the next node of the
cluster.

**Fix.** The timeout causes a refresh only if the shard's leader or relay has not answered since the call was submitted. One that
answers but has lost the shard says so in its reply, which has always caused a refresh. The crowd now pays 8,516 against 8,577.

**Cost.** If the leader fails just after an answer, the refresh waits for the next call's timeout.

**Tests.** `DirectoryRefresherTest.requestsNoDirectoryForTimeoutWhileShardAnswers`, and
`CrowdTest.keepsGoodputOfSlowedLeaderUnderOverload`. Both fail without the fix.
