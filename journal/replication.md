# Replication: Raft when a restarted directory cannot be trusted

## The problem
Raft assumes that a replica restarts with everything that it fsynced. A restored backup, a truncated log or a new disk breaks that, and a restored copy looks valid. Suppose A and B store a commit, C lags, and B is restored while A is unreachable. Plain Raft lets B and C elect a leader without the commit.

**Fault model.** Any number of crashes, pauses and network faults. While it is stopped, a replica's directory can be emptied, damaged or replaced by any older copy, and its log and checkpoint can come from different times. Call it *damaged* from then until it is verified. Fewer than a majority of the voters are damaged at once, and nobody knows which.

## The rules
1. Each start draws a random incarnation. Every message carries the sender's incarnation and whether it is verified.
2. A quorum is a majority of the voters that are all verified, or else all voters, provided that fewer than a majority are rejoining. Elections, commits, read rounds and check-quorum share one class, `Quorum`.
3. A leader that learns of an unverified incarnation appends a no-op, its *incarnation entry*, and names it in its frames to that follower. The follower is verified once it holds that entry durably and knows that it is committed. A leader's own entry is the first of its term.
4. A vote is stored for the candidate's incarnation and echoes it. Acknowledgements echo the leader's.
5. When a follower's incarnation changes, the leader forgets what it had acknowledged.
6. A replica that knows that it is empty or damaged is *rejoining* until it is verified. It does not stand, and as an unverified replica it counts only in a quorum of all voters. That flag is in the hard state, so another restart does not clear it.

The entry has no payload. Storing the incarnation in it was the first plan, but a follower that installs a checkpoint skips entries, so checkpoints would have had to carry incarnations. What matters is only that the entry was created after the restart, and the leader can say that in a frame.

## Why this is safe
This is an argument backed by tests, not a machine-checked proof. Raft needs one thing of two quorums: a common member that remembers the first when it joins the second.

**All voters.** They include the whole earlier quorum, which is a majority and so has an undamaged member.

A rejoining voter needs no argument of its own: it is a damaged voter that admits it. Its log may be disregarded for the same reason, so it compares a candidate only with what it knows to be committed. If it insisted on its uncommitted suffix, it would block every election, because it never stands. The limit on rejoining voters adds nothing inside the fault model; it keeps a shard unavailable when it is evident that the model has been exceeded.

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
It moves the term to the next multiple of 10^9 ([shard-history.md](shard-history.md#recovery)), so that the survivors reuse no term of the lost replicas. A lost replica that returns has its log truncated as usual. If its checkpoint holds lost entries, it detects the conflict and stops, and the error says to empty its directory. Forcing exactly the intact replicas loses nothing.

At first a rejoining replica never voted, so a full power loss that also damaged one disk needed this command; 38% of the randomized seeds used it. Now no seed needs it in order to recover.

Three cases need an operator although the data exists:
- A majority is rejoining.
- A voter is restored to a copy from its time as a learner. It counts in no quorum until a leader verifies it; emptying its directory makes it an ordinary rejoining voter.
- A survivor has the longest log of a forced majority but lacks its E. Its rows can never become consistent, so it cannot lead, and it refuses shorter logs. Its directory has to be emptied.

A shard whose directories are all empty has no configuration, and forcing does not revive it.

## Membership
A change has a version, so that a leader with a stale directory cannot undo a later change. Its steps:

1. The leader streams to the new nodes as learners. They are in no log entry, so a different target simply replaces them. The price is that a new leader starts their catch-up again.
2. When every learner is verified and caught up, and so is a majority of the new voters, it appends the joint entry.
3. Once that commits, an outgoing leader transfers its leadership to a new voter. If none can take over, it keeps serving.
4. A leader among the new voters appends the final entry, and stops sending to the removed nodes.

Handing over before the final entry means that a leader or candidate is always a member of its latest configuration, and that a removed directory can be deleted as soon as any replica reports the change as committed. Handing over afterwards was only reasoned about: it needs candidates that cannot vote for themselves, and the deletion races with the handover.

A removed replica times out and asks for pre-votes. Its former peers ignore the request's term and answer with a removal notice, after which it is silent. They still consider a non-member whose log is at least as new when they have no leader, because it may be a voter whose entry they lack.

**Storage.** The configuration is the last configuration entry of the log, or else the one in the checkpoint's manifest. The log keeps such entries in memory, also after opening. The first leader logs the founding voters as entry 1, so an empty replica learns them like any others. Keeping the configuration in the hard state was only reasoned about: a checkpoint restored beside an older hard state gives a candidate with a new log and old voters, whom the removed replicas would elect.

### Why changes are safe
Raft's argument for joint changes needs that two quorums of one voter set share a member that remembers. The quorum rule gives that for each half separately, and a verified replica stays verified across changes: the argument above uses only that its entry V is committed and that no earlier term can commit after a later election, and both hold under any configuration. A replica's configuration is a function of its log, so a restored disk is no more than a short log with the configuration that belongs to it.

What is new is that *old* configurations stay dangerous. A stale replica, such as one that was cut off during its removal or restored from a copy, stands under an old voter set S. The change away from S was committed by a quorum of S, so a majority of S has a newer log and refuses. But removed replicas are deleted, and may be opened empty in order to be added again. So each member of that majority is in one of these states:

| State | Effect on a quorum of S |
|---|---|
| It keeps its directory, or was added again and verified | It refuses the candidate, and has a higher term than a deposed leader. |
| Deleted | It does not answer. It was not verified under S since, so no quorum includes it. |
| Formatted as a learner | It counts in no quorum. This is the tombstone. |
| Empty | It is rejoining. A whole majority in this state is no quorum. |
| Restored, or founded again | It is unverified, so all of S must answer. |

A verified majority of S is impossible, because it would contain a member of the first kind. All of S agree only if that whole majority is empty, restored or founded again, and at least one of them is not merely empty. So the fault model must hold for **every configuration that some replica or copy still holds**, not only for the current one; a replica that was deleted or formatted as a learner is not damaged. Founding a replica again is a restore to the oldest copy. A shard that once had a single voter has no such protection, and neither has one whose founders are founded again with other voters, so a node must not format a shard twice.

**A hole in the earlier rule.** Acknowledgements of empty replicas used to count without limit in a quorum of all voters. With fixed voters that was inside the fault model. With changes, a paused leader whose followers had been removed and opened empty would have committed a second history, with no disk fault at all. The limit on rejoining voters therefore applies to commits and reads as well as to elections.

A rejoining replica reports that it is verified only when its hard state says so durably. Otherwise a power loss after the joint entry could leave a voter that is still formatted as a learner.

**Found by the randomized test.** A node was removed, deleted and added again within one term. A delayed response of its deleted replica reported it verified and caught up, so the leader promoted an empty learner. No commit was at risk, but the shard stopped. A link now ignores responses to frames that precede it. An abandoned learner also kept a partial checkpoint for ever; it now discards it after 25 election timeouts.

### Catch-up rate
Each learner gets 32 MiB/s plus twice the rate at which the log grows, checkpoint and log together. It therefore gains on any log that the network can carry twice more, and the log grows by less than half of the checkpoint's size during the transfer. The leader retains that much: its limit for a follower rises by the checkpoint bytes that it has sent. With a fixed limit, a checkpoint with gigabytes of request results would be sent again and again under load. Lagging voters are not throttled. The 32 MiB/s is reasoned from the 67 MB/s of a slow TCP stream; its effect on a 2-core leader's latency has not been measured.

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

A second variant of the test has seven nodes. It requests random sets of one to five voters, repeats stale requests, and deletes removed replicas, between the same faults. Of 100,000 seeds, one failed, with the delayed response described above. That seed and the last 56,000 passed with the fix; the other first 44,000 ran only before it. Scripted scenarios catch each of these planted defects: no limit on rejoining voters; a learner's acknowledgement counts; the outgoing half is ignored; a response to an earlier link counts; a non-member's term is adopted; a rejoining voter insists on its whole log; a learner is verified before that is durable; a fixed retention limit; a catch-up rate that ignores the log's.
