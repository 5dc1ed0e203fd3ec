# The Java client's detours wasted a very slow link

**Found by** independent testing of the fix for slow links, by a model.

**Symptom.** With 40 threads that read 15 KB each over 1 Mbit/s, about half of the calls time out, although each needs only 4.8 s
of its 10 s. With an admin token, which [then took no detour](export-has-no-detour.md), none does.

**Cause.** Inferred, not traced: the link's queue delays the leader's bytes for longer than a detour waits. The client then abandons
and resends all calls, and discards the replies to the first attempts, so the link carries each reply twice.

**Failed attempt.** The detour also waited for four times the follower's response time. Five runs then had 0, 0, 5, 40 and 46
failures instead of 88. But a follower holds a probe before it offers a detour, so every real detour took 1.25 s, not 0.4 s.

**Fix.** A probe's call ID holds its send time, and the follower's offer repeats it (`ProbeTiming`). The client subtracts the hold,
and takes a detour only after the leader has been silent for four such round trips, or 250 ms if that is longer. An attempt that a
change of destination supersedes also keeps its ID, so its result still completes the call. [Parked calls](detour-repeats-parked-calls.md)
caused needless detours too.

**Cost.** Where a round trip takes over about 90 ms, a real detour starts later.

**Tests.** `SlowLinkDetourTest`: `delaysDetourWithRoundTripTime`, `acceptsLeaderReplyThatArrivesAfterDetourBegins`.
