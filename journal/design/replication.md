# Replication: Raft when directories and processes can come back

## The problem
Raft assumes that a node ID is one process, which restarts with everything that it fsynced. A restored backup, a truncated log or a new disk breaks that, and a restored copy looks valid. Suppose A and B store a commit, C lags, and B is restored while A is unreachable. Plain Raft lets B and C elect a leader without the commit.

The first design (b3c411d) made a restarted replica *unverified* until it held an entry that was committed after its start, and required a verified majority or else all voters. Each replica said itself whether it was verified. The proof assumed that a process has stopped before its successor starts, and counted an empty disk against the fault limit of every former voter set. Two reproductions broke these assumptions, and each sold a seat twice:

1. Node 2 is paused and replaced, and resumes. {0, new 2} and {1, old 2} are both verified majorities.
2. The voters move from {0, 1, 2} to {0, 3, 4}. Node 0 is restored, 1 returns intact and 2 empty. They are "all voters".

## Fault model
Any number of crashes, pauses, network faults, and emptied or detectably damaged directories. Replaced processes, directories and voter sets can return at any time. Several processes can run with one node ID, and a frame can reach any or all of them. A directory can be copied, also while its process runs, and a copy's log and checkpoint can come from different times.

Call an unverified process *suspect* if it runs on a copy, or on a directory of which a copy has been started. A restored directory is a copy. So is a founder's that is formatted again, one with undetected damage, and one of b3c411d that had been replaced before the upgrade. **The one limit: in a quorum of all voters, of the current or a former set, fewer than half are suspect.** Nobody knows which. Only those that rule 4 admits matter. Memory is never copied, so an incarnation is one process.

## The rules
1. Each start draws a random incarnation. The hard state holds a *directory ID*, which an empty or damaged directory lacks. Every message carries both, and whether the sender is verified.
2. The configuration holds a *registration* for each replica: an incarnation, a directory ID that the leader drew for it, and the ID with which the process started, if the previous registration accepted that one. A leader appends one when it hears from a new process. Like any configuration, it takes effect when it is appended.
3. A process that holds its registration durably, and knows that it is committed, stores the new ID. From then on it is *verified*. The leader then appends a confirmation, which retires the previous ID.
4. Whoever counts a quorum judges by its own latest configuration. A quorum is a majority of voters that present the registered incarnation and ID. Or it is all voters, each of which does that, or is unverified and presents an ID that the registration accepts. Elections, commits, read rounds and check-quorum share `Quorum` and `Registration.evaluateTrust`.
5. A vote is stored for the candidate's incarnation and echoes it. Acknowledgements echo the leader's. When a follower's incarnation changes, the leader forgets what it had acknowledged.
6. A verified process stops when its own log registers a successor, or when a peer that has committed such an entry refuses it. Safety does not depend on this.

Founders have a constant ID and directories of b3c411d another. The first leader registers them all, and its confirmations retire those IDs.

So that rule 6 never stops a node's only process, a leader adopts a new incarnation only from a response to a frame that it created after it had heard from the current one. That proves that the new one was running later.

## Why this is safe
This is an argument backed by tests, not a machine-checked proof, and was reviewed against the code. It excludes forced verification. Raft needs one thing of two quorums: a common node whose second promise is made with the memory of the first. Call its two representatives *linked* if they are one process, or if one continues the other's directory.

**IDs.** An ID is assigned by one entry to one incarnation, and is presented only after that entry has committed. So a process that a configuration counts presents an ID whose entry is committed and in the counter's log. Two verified processes with one ID are the same process.

Take the first violation in time. It is a commit of entry X in term T with quorum Q1, and an election in a term U > T with quorum Q2, whose candidate lacks X. Choose the lowest such U, and for it the earliest commit. Two elections in one term, and a read round beside a later election, go the same way.

**Both counters know both IDs.** Let node n be in Q1 as process p with ID x, and in Q2 as process q with ID y.
- The entry of x was committed before X, so the candidate holds it.
- The entry of y is in the candidate's log, and was committed in a term W < U, since q knew of it when it voted. If W < T, the leader of T holds it. Otherwise W's leader held both it and X, and it precedes X, because the candidate lacks X. Again the leader of T holds it.

**p and q are linked, or one is suspect.**
- If x = y and both are verified, they are one process. Otherwise an unverified one found x at its start: in the other's directory, or in one that a copy separates from it.
- Otherwise let y be the later ID; the reverse is symmetric. The configuration that counted p follows y's entry, and still accepts x. By rule 2, every registration since x was then for a process that started with x, y's included. By rule 4, p is unverified. So p and y's process both started with x: on one directory in turn, or on two, and then p is suspect.

**The quorums share such a node.** Raft's argument for joint changes gives a voter set of which both are quorums. Two verified majorities share a node and have no suspect. A verified majority and all voters share a majority, of which fewer than half of the set are suspect. Two quorums of all voters each have fewer than half. In each case one node is linked. It acknowledged X and then refuses the candidate, or it voted in U and then refuses X.

Nothing here says when a process stops, so delayed frames need no case of their own. Nor do former voter sets: the entry that left a set S is a commit by a quorum of S, and a stale candidate of S lacks it. In terms of membership, a registration is a joint change from the old process to the new one, in which neither counts. Several can be in flight, since each only removes a process until it commits.

The argument concerns positions, and needs neither that a voter stores the batches nor that the candidate votes. [arbiters.md](arbiters.md#why-this-is-safe) extends it to voters without data.

The details that "linked" relies on:
- A vote's identity is taken when the logs are compared, not when the fsync completes.
- A higher term is saved only before a vote or an entry of that term. That spares a voter one of two fsyncs during failover, and forgetting a term in which nothing was promised is harmless.
- A replica that resets a log without a checkpoint still refuses every candidate that lacks an entry which it has acknowledged, by its vote floor.
- A restored candidate can stand in one term twice, with two logs. Its voters stored the first incarnation and refuse the second.

## What cannot be prevented
Start all voters of a set on copies that were taken since their last starts, and cut them off. Their disks and messages equal those after a power loss at the time of the copies, after which a shard must resume. The same holds if a minority of them are originals that stopped at that time. Founders that are all formatted again equal a new cluster, until a [witness](../bugs/recovery/shard-founded-again.md) answers. Only giving up the automatic restart would prevent these, so they are detected instead.

An entry that registers a process without a verified majority starts a *timeline*, with a random ID. The configuration keeps the last 32, and every header names the sender's commit index and its timeline. If two replicas assign a committed index to different timelines, they refuse each other's messages and report that (`PeerValidator`). Neither log is overwritten, because no rule can know which history the operator values. Terms and indexes cannot do this, since both branches use the same next term.

Branches with no common voter exchange no replication message. The independent review showed that the side with the older directory then deleted its replicas, evidence included, and that this could be the true side. Now a replica that has not logged its own removal is deleted only after the listed leader has compared the histories (`RemovalCheck`), and stops serving if they differ. Letting the agents trigger a comparison too was built and removed: the two directories merge, so no test needed it.

The limit of detection: entries of a lost branch above the replica's stored commit index look like an uncommitted suffix, and are truncated.

### The stored commit index
A replica appends its commit index to its log, at most once in a heartbeat interval (`CommitRecorder`), and starts with the last one that it reads. This does not affect the argument above:
- **A record is true.** It is written after the entries that it covers, and recovery keeps only a prefix of the records. So the log holds the entries that the process knew to be committed, also in a copy or after damage. A reset discards both, and the commit index of a log that does not continue its checkpoint is only compared with peers.
- **No quorum reads it.** Trust, votes and acknowledgements are as before. Rule 3 needs a registration of the current incarnation, which no earlier process can have recorded as committed. A leader still serves only after an entry of its own term has committed.
- **It raises no false alarm.** Within the fault model every later leader holds all committed entries. A restarted replica thus knows at most what it would know had it only been paused, and a conflict proves a forced verification or a fork.

## Options for the identity
These were reasoned about, not built.

| Option | Why not |
|---|---|
| A fixed ID for each directory, as in Kafka's KIP-853 | A copy has the same ID, so a paused process and its clone both count. Three machines that were migrated in turn by copying, and later switched on again, are all voters. |
| Only the incarnation in the log | Fixes the first case. The quorum of all voters consists of unknown incarnations, so it needs the directory. |
| A start counter | A copy that restarts often overtakes its original. |
| The process draws its own ID | It must be durable before the first message. And a process that is registered twice would prove the second commit with the first. |
| One entry without a confirmation | A replaced directory would count until the next registration. |

The price: an empty, damaged or outdated replica no longer completes the quorum of all voters, so a full restart with such a disk needs a forced verification. A start costs two entries and one more fsync, and a header has 32 more bytes, of which an append regains 16.

## Checkpoints and the log
A checkpoint has a position P, after which the log is replayed, and an end E. Both are committed.

| State at start | Cause | Action |
|---|---|---|
| The log lacks P, or has another term there | a crash between installation and reset; a checkpoint ahead of the local fsync; an older log | Reset the log to P. What it held is covered by P or can never commit. |
| The log starts after P | a discarded, lost or older checkpoint | Rejoin. An undamaged replica stores the last position that it can have acknowledged as its [vote floor](../bugs/storage/discard-blocks-restart.md), and keeps its directory ID. The log may be the only copy, so it is reset only when an operator or a leader [without a conflict](../bugs/storage/log-without-checkpoint-deleted.md) supersedes it. |
| The hard state's term is below the log's or E's | an older hard state | Raise the term. |
| The log lacks E | replay has not finished | Vote, but do not stand. |

A follower never installs a checkpoint whose P its log holds, because the reset would discard acknowledged entries. For the same reason it accepts no entries during an installation.

## Forced verification
It moves the term to a later recovery epoch ([shard-history.md](shard-history.md#recovery)), so that the survivors reuse no term of the lost replicas. A lost replica that returns has its uncommitted entries truncated as usual. If it knows a lost entry to be committed, it is refused as another timeline, and `status` says to empty its directory. Forcing exactly the intact replicas loses nothing.

A forced vote counts as verified only for a candidate whose log ends before that recovery, and the winner registers the forced voters as confirmed. So a forced process can be superseded like any other. The first version compared with the term in which the voter was forced; an empty replica had not yet learned the shard's term, and a second recovery failed.

`recover` first forced every replica that looked intact. With five voters, one restored and one empty, three of those four elected a leader without the only copy of a commit, in 27 of the reviewer's 50 seeds. It now forces a bare majority that includes the most recent log (`Survivor`).

A survivor can have the longest log of a forced majority but lack its E. Its rows can never become consistent, so it cannot lead, and it refuses shorter logs. `recover` reopens it empty first ([journal/bugs/recovery/leaderless-after-recover.md](../bugs/recovery/leaderless-after-recover.md)).

A survivor whose log names no voters, or former ones, is forced among the directory's voters. They replace the logged ones only in memory and have no registrations, so only forced votes count. The winner's first entry logs them and starts a timeline.

## Membership
A change has a version, so that a leader with a stale directory cannot undo a later change. Its steps:

1. The leader streams to the new nodes as learners. They are registered but in no voter set, so a different target simply replaces them. The price is that a new leader starts their catch-up again.
2. When every learner is verified and caught up, and so is a majority of the new voters, it appends the joint entry.
3. Once that commits, an outgoing leader transfers its leadership to a new voter. If none can take over, it keeps serving.
4. A leader among the new voters appends the final entry, and stops sending to the removed nodes.

Handing over before the final entry means that a leader or candidate is always a member of its latest configuration, and that a removed directory can be deleted as soon as any replica reports the change as committed. Handing over afterwards was only reasoned about: it needs candidates that cannot vote for themselves, and the deletion races with the handover.

A removed replica times out and asks for pre-votes. Its former peers ignore the request's term and answer with a removal notice, after which it is silent. They still consider a non-member whose log is at least as new when they have no leader, because it may be a voter whose entry they lack.

**Storage.** The configuration is the last configuration entry of the log, or else the one in the checkpoint's manifest. The log keeps such entries in memory, also after opening. The first leader logs the founding voters as entry 1, so an empty replica learns them like any others. Keeping the configuration in the hard state was only reasoned about: a checkpoint restored beside an older hard state gives a candidate with a new log and old voters, whom the removed replicas would elect.

**Found by the randomized test.** A node was removed, deleted and added again within one term. A delayed response of its deleted replica reported it verified and caught up, so the leader promoted an empty learner. No commit was at risk, but the shard stopped. A link now ignores responses to frames that precede it. An abandoned learner also kept a partial checkpoint for ever; it now discards it after 25 election timeouts.

### Catch-up rate
Each learner gets 32 MiB/s plus twice the rate at which the log grows, checkpoint and log together. It therefore gains on any log that the network can carry twice more, and the log grows by less than half of the checkpoint's size during the transfer. The leader retains that much: its limit for a follower rises by the checkpoint bytes that it has sent. With a fixed limit, a checkpoint with gigabytes of request results would be sent again and again under load. Lagging voters are not throttled. The 32 MiB/s is reasoned from the 67 MB/s of a slow TCP stream; its effect on a 2-core leader's latency has not been measured.

## Elections
- Followers stand in rank order: 5 ms apart after a disconnect and 20 ms apart after silence, at a 200 ms timeout. A follower that refuses a pre-vote because its log is longer stands at once.
- Of two concurrent pre-candidates, both grant, and the worse one suspends its own attempt. Letting the better one refuse was only reasoned about: a better candidate that reaches no majority would block the shard.
- After a start, a candidate yields once to a better-ranked voter with an equal log. The preferred leader won 2,000 of 2,000 simulated starts with random start times.
- A pre-vote [counts across retries](../bugs/replication/pre-votes-expire.md), until the candidate stands or yields.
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

These figures are of the first design. Each defect below was planted by itself. A scripted scenario catches every one. The random test is weak on defects that need a narrow interleaving.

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
| Timers count the replica's own pause | 0 |

A second variant of the test has seven nodes. It requests random sets of one to five voters, repeats stale requests, and deletes removed replicas, between the same faults. Of 100,000 seeds, one failed, with the delayed response described above. That seed and the last 56,000 passed with the fix; the other first 44,000 ran only before it. Scripted scenarios catch each of these planted defects: a learner's acknowledgement counts; the outgoing half is ignored; a response to an earlier link counts; a non-member's term is adopted; a learner is verified before that is durable; a fixed retention limit; a catch-up rate that ignores the log's.

`RandomizedReplacementTest` keeps replaced machines running on a second network, and moves machines between the two. Its first version formatted all founders again, and 3 of 300 seeds founded a second shard, which is how that case entered the fault model. It also showed that a leader names its timeline only after its first commit, so a follower checks its committed positions too. Its 100 seeds catch a process that counts before its registration commits. They miss one that is believed to be verified, which only a scripted scenario catches.
