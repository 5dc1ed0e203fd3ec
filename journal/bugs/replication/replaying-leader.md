# A restarted replica won the election, and then replayed its log

**Symptom.** With one zone down, a hot leader was killed and started at once. No order was paid for 12.6 s at 80,000 attempts/s. In the simulation of 1,000 nodes, which has no process start, it was over 2 s.

**Where the time went.** Six real nodes on four busy cores, at 8,000 attempts/s, once. An arbiter holds no data, so a shard with one lost replica commits nothing until the restarted one acknowledges.

| Seconds after the kill | Event |
|---|---|
| 4.4 | The node listens |
| 5.5 and 5.7 | Two shards serve again, led by the other survivor |
| 8.5 | The third serves. The restarted node had won its election. |

No shard waited for witnesses, since the survivor and the arbiter are a verified majority.

**Cause.** The longest log wins an election, and of equal logs the preferred replica's. A former leader usually has one of those. It then served only after replaying the log since its checkpoint, at about
95 MB/s. The rule that a cold leader hands over applied only once it served. As a follower, it would have acknowledged entries during its replay.

**Fix.** A leader with over 8 MiB of committed, unapplied entries transfers as soon as its first entry has committed. Such a follower is no target, so replicas that all replay keep their leader.
Refusing to stand would not work, because the survivor cannot win against a longer log.

**What remains** is the start of the process, and the load of the checkpoint, which precedes the first acknowledgement.

**Test.** `ElectionTest.handsOverAtOnceIfItWinsWhileItReplaysItsLog`. No random seed has such a backlog, so 400 ran with a threshold of 512 bytes, and passed.
