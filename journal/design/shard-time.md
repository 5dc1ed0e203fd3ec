# Shard time

**Problem.** Shard time was the greatest time that a majority had *reported*. Followers report in their responses, so an
idle shard's time was up to one heartbeat (40 ms) old: 13 of 20 purchases sent 10 ms after `saleStartsAt` got
`SALE_NOT_OPEN`. After all nodes were paused for 4 s it was 4 s old, and an expired hold was checked out. All nine cases
of `ShardTimeScenarioTest` failed on b3c411d.

| Option | Verdict |
|---|---|
| A round before each execution | Exact, but adds a round trip to every idle call. Not built. |
| Advance the majority's time by the monotonic clock | Behind by the response's transit time and by rounding, so a call can still see a time before its arrival. It became the lower bound. |
| Clamp the leader's clock between a lower and an upper bound | A leader that is ahead would always run at the upper bound, and one slow round trip would move the time ahead for good. Not built. |
| **Use the leader's clock if it is within the bounds, and else the lower bound** | Chosen. Exact with correct clocks. A clock that is provably ahead is ignored. |

A follower read its clock between the request and the response, which gives both bounds. A report expires three election
timeouts after its *request*, so a response that waited in a socket during a pause does not count. Without a majority
of recent reports the executor waits, for at most two heartbeats.

**Wrong guess.** A majority of recent reports seemed enough. With the leader's clock an hour behind, and a pause that
interrupted one follower's round trip, the leader and the other follower formed that majority, and the time stood 4 s in
the past. Now the executor also waits if the reports disagree by more than a heartbeat interval and a reachable follower
has none.

**Left alone.** A leader's clock that is ahead by less than a round trip cannot be told from a correct one.
Stopped monotonic clocks got [a later fix](../bugs/clocks-and-ids/stale-time-after-suspend.md).
