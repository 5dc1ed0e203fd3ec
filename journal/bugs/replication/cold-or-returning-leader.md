# A hot shard went to a cold replica, or returned to its old leader during the sale

**Found by** independent testing, by a model.

## A cold successor

**Symptom.** A hot leader was paused some seconds after one of its followers had restarted. In two of three runs the gap was 530 to 580 ms instead of 240, and
over 120,000 calls were refused.

**Cause.** The restarted follower won the election while it was still warming up, in both of two runs with three nodes at 15,000 purchases/s. That rate
is too low to show the long gap. Such a replica stands last, but the longest log wins, and a leader defers the entries of the follower that it does not need.

**Fix.** A leader defers no follower that is fit to lead behind one that is not (`EntrySender`). A replica that wins while it warms up hands over to a warm one
within its first two seconds. It does not do so later, since the first node to finish its warm-up would then collect all shards. In one repetition, the warm follower won.

## A returning leader

**Symptom.** When a hot leader's 5 s partition ended, the paid p99 rose to about 380 ms as leadership returned to it.

**Not reproduced on real processes.** With four nodes at 20,000 purchases/s, leadership returned only after the sale, also on b781a51f.

**One cause,** which the simulator shows: a shard counted as quiet after 250 ms with few batches, so one stall of a hot shard sent it back. Now its call rate, which
decays over several seconds, must be low too.

**At the full rate** it did not recur at e7c4d748, in one audited run of `scripts/benchmark churn --fault partition --set fault.pauseMs=5000` on 32 cores. The
paid p99 was 336 ms in the second of the partition's start. In the five seconds after its end it was 29 to 88 ms, against 21 to 57 before the fault.

**Tests.** `DeferredFollowerTest.defersNoSuccessorBehindLastResort`, and in `LeaderThreadTest`: `leavesSuccessorThatIsWarmingUp` and `returnsNoHotShardToPreferredLeaderDuringShortStall`.
