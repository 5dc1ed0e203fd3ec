# A saturated leader delays other shards' calls

**Open, after three failed attempts. Found by** a model's measurements of a tour.

**How it showed.** An isolated event's nodes ran 3 ms in every 100. Of 3,000 purchases of other events by the same fans, 316 to 395 took over 300 ms, and up to 4.3 s.

**Cause.** Parking a call costs little, so the leader borrows more wallets than it can use and return. An owner cannot reclaim a row.

**Attempts.** Each limited the parked calls of a leader whose timer ticks were persistently late, while another shard waited for a row that it had borrowed.

1. Refusing further calls with `OVERLOADED` left 89 slow purchases. But the parked calls that ended fell from about 800/s to 200/s, probably because each refusal takes an execution.
2. `SaturationDetector` (commits 5533d362 and 2a6adddb) left calls in their queue while as many were parked as end in three ticks, and at least 64.
   A model's independent test then [throttled the owners too](../../../reproductions/found/saturation/throttled-leaders-limit-each-other/README.md), which halved the throughput.
3. Commit ba33e23e doubled the limit after each second in which the leader was mostly idle at the limit. That loss remained in two of three runs.

| Build | Slow purchases of 3,000, with one shard throttled | Results per second of 2,000, with all throttled |
|---|---|---|
| No limit | 365, 395, 316 | 2,145, 2,102, 2,025, with an earlier backlog |
| Attempt 2 | 20, 47, 106 | 918 to 1,101 |
| Attempt 3 | 150, 96, 99 | 1,965, 1,247, 1,275 |

The machine was busy in all runs. The slowest purchase still took 1.4 to 4.7 s with attempt 2, and 1.0 to 9.7 s with attempt 3.

**Why they failed.** If a loan takes over three ticks, the limit reduces the rate of ended calls, and so itself. Why doubling did not end that was not established.
Losing half the throughput is worse than delaying a tenth of the calls, so the limit was undone.

**Test.** [The script](../../../reproductions/known/onsale/known-j11-saturated-leader-delays-other-events/README.md) is expected to fail.
