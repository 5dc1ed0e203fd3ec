# Several shards that saturated one slow link held elections

**Found by** independent testing of [the fix for one shard](slow-link-causes-elections.md), by a model.

**How it showed.** With 8 shards, links of 100 Mbit/s and writes of 3.9 MB, real nodes began 58 and 62 terms in 40 s.

**Cause.** A trace of each `FrameSender` showed windows that jumped from 0.3 to 3 MiB. Such a burst delayed the other shards' heartbeats
beyond the election timeout.

- Acknowledgements waited behind the fragments of the opposite direction, and then arrived together. That looked like a fast link.
- A sender took its base round trip from its first fragments, which already waited behind other shards. At its minimum window, it also
  adopted any single longer round trip as its base.

**Fix.** Heartbeats provide the base, and a longer one is adopted only after it has lasted 1 s. Fast growth needs a nearly empty queue.
For 5 s after an excessive delay, a window grows by an eighth in each round trip.

The same real case then began no term (one run). Before heartbeats provided the base, four runs began 6, 0, 1 and 0, and 12 simulated
shards at 30 Mbit/s still held elections.

**Cost.** After a delay above a quarter of the election timeout, large frames regain their rate more slowly, most of all on a long route.
Independent testing, by a model, measured that with writes of 1 MB on links of 100 ms that stalled for 100 ms twice a second: 5 and 12 MB/s,
against 29 on a1e7bf5d, without elections. Without the stalls, both carried over 30. A route that becomes longer has the minimum window
for 1 s, which was not measured.

**Rejected by reasoning.** One window for each connection would have to wake replicas on other threads, and the two directions would
still mistake each other's queues for distance.

**The first window** was 128 KiB, which takes 105 ms at 10 Mbit/s, so two shards that started together caused an election. It is now 64 KiB, and two shards
keep their leaders at 7 Mbit/s. Frames above 32 KiB need one more round trip after an election. With 32 KiB, that case passed at 5 Mbit/s, but the one below did not.

**Still open.** A delay shrinks no window below 128 KiB, so lasting large writes cause elections at 5 Mbit/s. A sender cannot tell a slow link from a busy follower,
and a lower minimum would throttle a hot shard when it is busiest.

**Tests.** `LargeWriteTest.keepsLeadersWhileAllShardsSaturateSlowLinks`, whose case of 100 Mbit/s fails without the fix.
`keepsLeadersOnLinksOfFiveMegabits` is expected to fail.
`LargeEntryMemoryTest.keepsNoUnchargedFrameForPausedFollower` now looks for its transfer each millisecond, since its growing steps skipped it.
