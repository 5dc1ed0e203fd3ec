# A slow link left a shard without a time

**Found** by independent testing of clocks and delays, by a model, on a1e7bf5d.

**How it showed.** A leader whose links took 320 ms each way kept leading and executed nothing. So did one with a single follower
400 ms away, if the two other clocks differed by 100 ms. `status` was healthy.

**Cause.** A follower's clock report expired three election timeouts after its *request*, on the assumption that a leader without
reports steps down. It does not, while responses keep arriving. So a slow follower never had a report, and the leader waited
without a limit for the report of any reachable follower that could decide between two clocks.

**Fix.** A report lasts two round trips longer. The round trip is the shorter of the last two, because a response that waited in
a socket during a pause of the leader must still not count. The wait for a deciding report ends after an election timeout.

Stepping down without a time was not built: it would not help where every link is slow.

**Cost.** If the deciding follower is slower than an election timeout and one other clock is behind, the time can be as stale as if
that follower were down, until it has reported twice.

**Test.** `SlowLinkTimeTest`.
