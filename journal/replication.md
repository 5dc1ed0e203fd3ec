# Replication: Raft when a restarted directory cannot be trusted

## The problem
Raft assumes that a replica restarts with everything that it fsynced. A restored backup, a truncated log or a new disk breaks that, and a restored copy looks valid. Suppose A and B store a commit, C lags, and B is restored while A is unreachable. Plain Raft lets B and C elect a leader without the commit.

**Fault model.** Any number of crashes, pauses and network faults. While it is stopped, a replica's directory can be emptied, damaged or replaced by any older copy, and its log and checkpoint can come from different times. Call it *damaged* from then until it is verified. At most a minority is damaged at once, and nobody knows which.

## The rules
1. Each start draws a random incarnation. Every message carries the sender's incarnation and whether it is verified.
2. A quorum is a majority of the voters that are all verified, or else all voters. Elections, commits, read rounds and check-quorum share one class, `Quorum`.
3. A leader that learns of an unverified incarnation appends a no-op, its *incarnation entry*, and names it in its frames to that follower. The follower is verified once it holds that entry durably and knows that it is committed. A leader's own entry is the first of its term.
4. A vote is stored for the candidate's incarnation and echoes it. Acknowledgements echo the leader's.
5. When a follower's incarnation changes, the leader forgets what it had acknowledged.
6. A replica that knows that it is empty or damaged neither votes nor stands until it is verified. That flag is in the hard state, so another restart does not clear it.

The entry has no payload. Storing the incarnation in it was the first plan, but a follower that installs a checkpoint skips entries, so checkpoints would have had to carry incarnations. What matters is only that the entry was created after the restart, and the leader can say that in a frame.

## Why this is safe
This is an argument backed by tests, not a machine-checked proof. Raft needs one thing of two quorums: a common member that remembers the first when it joins the second.

**All voters.** They include the whole earlier quorum, which is a majority and so has an undamaged member.

**A verified majority.** It shares a member B with the earlier quorum. If B has not restarted since, it remembers. Otherwise its old incarnation b1 made the promise, and its new incarnation b2 holds an entry V that was created after b1 stopped and committed in a term W. By induction, V's quorum was sound. It remains to show that b2 honours each promise of b1.

- *b1 acknowledged entry X in term T, and the acknowledgement may still be in flight.* If W = T, X precedes V, since b1 saw X before V existed; so b2 holds X. If W > T, then W's election intersects X's quorum: either W's leader has X before V, or X can never commit. W < T is impossible, because T's election had finished before V was created, and one of its voters would have refused V. So a leader may count a delayed acknowledgement of b1 at any time. Incarnations therefore need no order, and a delayed response that makes the leader return to b1 costs a round trip and a no-op, not safety.
- *b1 voted in term T, and the vote may still be in flight.* If W >= T, b2 has at least that term. It cannot vote again in T = W, because V makes its log newer than that of any candidate of T. If W < T, b2 has forgotten T, but T's candidate can no longer win. Each member of V's quorum acknowledged V before it saw T. The candidate's last position was fixed before V existed, and its term is at most W, or else an election above W would have blocked V. So each of them refuses.
- *b1 was a candidate or the leader of T, and b2 stands in T again with another log.* Its voters stored b1 and refuse b2, and b2 ignores votes that echo b1. One position keeps one content.
- *A deposed leader finds a follower that forgot the newer term.* That follower is unverified, and it can only be verified by a commit that the deposed leader cannot make.
- *Frames addressed to b1 reach b2.* Their entries and commit indexes are still true. Their incarnation entry names b1, so it verifies nothing.

A vote's verified flag is taken when the logs are compared, not when the fsync completes.

A higher term is saved only before a vote or an entry of that term. That spares a voter one of two fsyncs during failover, and forgetting a term in which nothing was promised is harmless.

## Checkpoints and the log
A checkpoint has a position P, after which the log is replayed, and an end E. Both are committed.

| State at start | Cause | Action |
|---|---|---|
| The log lacks P, or has another term there | a crash between installation and reset; a checkpoint ahead of the local fsync; an older log | Reset the log to P. What it held is covered by P or can never commit. |
| The log starts after P | a lost or older checkpoint | Rejoin. The log may be the only copy, so it is reset only when a leader or an operator supersedes it. |
| The hard state's term is below the log's or E's | an older hard state | Raise the term. |
| The log lacks E | replay has not finished | Vote, but do not stand. |

A follower never installs a checkpoint whose P its log holds, because the reset would discard acknowledged entries. For the same reason it accepts no entries during an installation.

## Forced verification
It adds 1,000,000 to the term, so that the survivors reuse no term of the lost replicas. A lost replica that returns has its log truncated as usual. If its checkpoint holds lost entries, it detects the conflict and stops, and the error says to empty its directory. Forcing exactly the intact replicas loses nothing.

Two cases need an operator although the data exists:
- One replica is rejoining and no majority is verified, as after a full power loss that also damages one disk. Counting a rejoining replica's vote in an all-voter election would resume by itself and is safe within the fault model. With that change 2,000 seeds had no violation, and 287 of them used forced verification instead of 753. Rule 6 stays, because it also protects a shard in which a majority is empty.
- A survivor has the longest log of a forced majority but lacks its E. Its rows can never become consistent, so it cannot lead, and it refuses shorter logs. Its directory has to be emptied.

## Elections
- Followers stand in rank order: 5 ms apart after a disconnect and 20 ms apart after silence, at a 200 ms timeout. A follower that refuses a pre-vote because its log is longer stands at once.
- Of two concurrent pre-candidates, both grant, and the worse one suspends its own attempt. Letting the better one refuse was only reasoned about: a better candidate that reaches no majority would block the shard.
- After a start, a candidate yields once to a better-ranked voter with an equal log. The preferred leader won 2,000 of 2,000 simulated starts with random start times.
- Votes still count during the next pre-vote, and a voter whose vote is being fsynced refuses pre-votes. So an fsync longer than the timeout delays an election but does not restart it.
- Timers run on a clock that stops while the replica is overdue for a poll. Without it, followers that resume from a common pause depose a healthy leader.

**A wrong guess.** At first a replica with a longer log also stood at once when it refused a real vote. The first randomized seed ended in term 8,447: each winner appended its no-op, thereby had the longer log, and deposed the next winner. Now only a pre-vote has that effect, and a voter refuses pre-votes for a quarter of the timeout after its vote.

Simulated time from the fault until a new leader serves, in ms. Each row has 2,000 seeds, half of them with one follower an entry behind. One-way delay is 0.3 ms, an fsync takes about 0.4 ms, and a disconnect is noticed within 2.3 ms. No run needed a second term.

| Voters | Fault | p50 | p99 | Maximum |
|---|---|---|---|---|
| 3 | connection closes | 5.7 | 13.9 | 15.4 |
| 5 | connection closes | 4.6 | 12.7 | 13.8 |
| 3 | silence | 203.2 | 204.1 | 204.2 |
| 5 | silence | 202.1 | 202.9 | 203.0 |

## Frames
The frame counts are asserted by tests. The alternatives were only reasoned about, and the constants are not tuned on real machines.
- Each frame of a leader has a sequence number, and a follower echoes the highest that it has seen. That one number is the read round, marks stale rejections and detects lost checkpoint chunks. A retransmission timer for chunks would flood a slow link.
- A group of batches costs four frames with three voters, and both followers get the same byte array. A read that accompanies it costs nothing. A read alone costs two frames, and the other follower is asked after 5 ms.
- The window is 256 frames or 8 MiB that the follower has not fsynced. Unsent entries stay cached for a reachable follower up to 64 MiB.
- A leader whose disk lags its followers' by two election timeouts hands over. It is in no hurry, because commits do not wait for its fsync.

## Tests
`RandomizedFaultTest` runs the real log on an in-memory file system, with stand-in checkpoints. It passed 100,000 seeds with 25 million commits and 16 million confirmed reads; 38% of the seeds used forced verification. The suite runs 300.

Each defect below was planted by itself. A scripted scenario catches every one. The random test is weak on defects that need a narrow interleaving.

| Planted defect | Failing seeds of 2,000 |
|---|---|
| A log that disagrees with its checkpoint is kept | 578 |
| Restarted replicas are trusted | 121 |
| A read is confirmed without a response | 95 |
| An acknowledgement precedes the fsync | 2 |
| A replica votes twice in a term | 1 |
| The election livelock above | 1 |
| An earlier term commits by count | 0 |
| A vote for an earlier incarnation counts | 0 |
| An earlier incarnation's entry verifies | 0 |
| Acknowledgements survive a follower's restart | 0 |
| A rejoining replica votes | 0 |
| Timers count the replica's own pause | 0 |
