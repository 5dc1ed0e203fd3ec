# Leaders moved to slow nodes, and stayed there

## Symptom

In a tour on 40 real servers, 570,000 calls were shed, mostly after a lost zone had returned. The first guess was the returned nodes' warm-up, but
none of them got a leader during the sale. Two transfers among the survivors stood out:

| Shard | From | To | Stayed |
|---|---|---|---|
| A general one | A node with two leaders and no steal | A node without a data shard's leader, and with 0.9 cores of steal | 38 s |
| A hot one | A node with two hot leaders and no steal | A node with one hot leader and 0.8 cores of steal, which then shed | Until the sale ended |

## Cause

Neither transfer logged its reason, so this is inferred. Each took 30 ms, so it was no election. No preferred replica had changed, the first shard's was down, and the second shard was not quiet.
That leaves the rule by which a leader leaves a thread with busier leaders. It accepted any follower with over half the speed, and compared call rates as
if both nodes were equally fast. By their steal, both destinations had about 50 to 60% of the speed. A node that sheds also reports fewer calls than it is offered.

The hot shard could not return, because a slow leader never moved to a thread with more calls than its own, however fast that was.

## Fix

- The load that a destination may have is scaled by its speed, if it is `slowLeaderPercent` slower (`LeaderLoad.computeMaxDestinationRate`).
- Nobody leaves a thread with under 20,000 calls/s for such a node.
- A slow leader may join a busier one whose speed pays for both. The first rule then does not send it back: the two inequalities contradict each other.
- Every transfer of `LeadershipPolicy` logs its reason.

`LeaderThreadTest` has the cases. The fix has not run on real servers.

## A rebuild during the return

In that run the zone's nodes returned over 3 s. When most were back, the outage no longer suspended repairs, and the last node had been down for over
`repairDelayMs`. So one of its replicas was rebuilt elsewhere, 2 s after it had begun to listen. Repairs now stay suspended for that delay after an outage.

## What remains

A general shard with few calls leaves a slow node only for one that is 2.5 times as fast for 10 s, although every hot shard waits for its wallets.
Loans do not count as its load. A lower threshold made [184 transfers in four minutes](../../design/slow-leaders.md#rented-machines).
