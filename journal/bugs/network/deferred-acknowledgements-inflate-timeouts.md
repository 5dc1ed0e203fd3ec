# Deferred acknowledgements counted as response times

**Symptom.** After five of 1,000 simulated nodes were lost, [a new leader waited 1 s](relays-of-one-row-share-a-lost-hop.md) before it probed for a
lost frame, whereas other leaders waited 30 to 170 ms.

**Method.** On 300 nodes, a loss after two seconds of load takes two minutes to simulate. A temporary trace printed each sample of a leader whose timeout
exceeded 250 ms, with the link's wait at that time. Three leaders had such timeouts. In the first 28 lines of the trace, every sample above 50 ms came from a link that
only awaited a deferred acknowledgement, and those had 397 to 584 ms.

**Cause.** `RetransmissionTimer` kept the most urgent wait since its start. A new leader repeats its outbox to the owners, and a first contact is
urgent until the other leader has answered. That answer acknowledges nothing, and the acknowledgement of a return waits up to 5 ms per
shard of the cluster for a frame to share. So the deferral counted as the response time of an urgent wait.
The same state made the link's next acquire probe at once, since it did not restart the timer.

**Fix.** The timer follows the current wait. It restarts when the urgency rises, and takes a sample only while the wait is urgent.

**Result.** The complete `ScaleTest` on 1,000 nodes, seed 1, passed with its audit. One and two seconds after the loss, the oldest call was 121 and 137 ms old, against 1,735 before.

**Test.** `RetransmissionTimerTest`.
