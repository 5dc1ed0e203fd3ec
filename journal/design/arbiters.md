# Arbiters: restarts while a node is down

## The problem
A restarted replica is unverified, because its disk can be an old copy ([replication.md](replication.md)). With one of three
voters down, one restart therefore stopped the shard until the dead node returned. A single dead node is replaced after 20 s, but a lost zone
is not, because its replicas would need 50% more memory on the other nodes. On 15 nodes in three zones, one restart of a hot replica after
a zone's loss stopped the whole sale.

## Options
Only the last was built. The first two were run in a randomized model of one shard, which found lost commits in both.

| Option | Verdict |
|---|---|
| Trust a restarted disk | A restored disk then elects a leader without a commit |
| Shrink to two voters | Each must accept the other's restart, so P with a copy of Q, and Q with a copy of P, both serve |
| Wait for every replica of an externally stored set, as Kafka does | Each follower's stall delays commits, and the directory is on the failover path |
| Rebuild the zone's replicas | 50% more memory, and minutes of copying during the sale |
| **Give the vote to a voter without data**, as Cheap Paxos does | `Quorum` is unchanged, and the new voter catches up in a few frames |

A shard cannot resume if its leader restarted *as* the third node failed: the two can have acknowledged a commit that the leader's
disk has lost. So the window until the exchange commits remains.

## The rules
A configuration has voters and *data replicas*. A voter without data is an *arbiter*, and a data replica without a vote is *demoted*.

1. Both sets have the same size, a majority of the voters has data, and each exchange is a joint change (`Members`).
2. A leader sends an arbiter an entry only once it is committed, or a majority of the data replicas of each half has synced it (`EntrySender`).
3. An arbiter never stands for election.
4. It compares logs, and is registered and verified like any voter. It stores each batch as an empty entry with the same term and index.
5. Each message names its sender's role, and a leader's frames name the receiver's. A mismatch is ignored. A member cannot change its role.
6. A demoted replica is a member. Every leader replicates to it, but only entries that it has synced or committed.
7. Only data replicas count as copies for a discard, a forced election, a backup or the change feed.
8. While the data voters commit in time, an arbiter gets only committed entries, every 25 ms. A leader steps down, and a candidate does not stand, unless it
   reaches a majority of the data replicas.

## Why this is safe
**One history.** The [argument](replication.md#why-this-is-safe) uses only positions, votes, configurations and registrations, all of which an
arbiter stores and compares (rule 4). It does not use that the candidate is a voter: it needs a quorum of the candidate's configuration that has
compared logs with it. So every leader's log has every committed *position*.

**Positions imply batches.** A leader is a data replica (rule 3). Its log came only from leaders that took it for one, and never from an arbiter's
files (rule 5). So it has the batch of each position.

**Copies.** Take a commit's quorum in one half. If it has no arbiter, it is a majority of the voters that all have data, and so by rule 1 a majority
of the data replicas. Otherwise an arbiter has the entry, and rule 2 gives that majority. A position that replaces a checkpoint is committed. When the data
set changes, the joint entry needs a majority of both sets, and each copy of it includes the earlier entries.

**Reads** need only a quorum of voters that have not voted in a later term, so arbiters count.

The fault model is unchanged, with an arbiter's directory as a voter's. Deleting an arbiter equals emptying it, which is always safe, so that
needs no `RemovalCheck`.

## What differs from the model
| Decision | Reason |
|---|---|
| A demoted replica can lead | P commits with the demoted R and the arbiter while Q lags, and then dies. The arbiter refuses Q, and in the model nobody else can stand, so one failure would stop the shard. |
| A candidate needs answers from a majority of the data replicas | Otherwise one survivor and the arbiter elect a leader that steps down again, about twice a second |
| An overdue commit also uses the arbiter | A voter with a stalled disk answers heartbeats, so it would look sufficient for ever |
| The role is a prefix of the file names, not a field | A field can be lost or restored without the log. With a prefix, the wrong role finds an empty directory. |
| The receiver checks the role too | A new leader sends entries before any response |
| A leader tells a demoted replica that a timeline did not need it | Otherwise each returning replica would [keep its suffix](destroyed-nodes.md#kept-suffixes) and warn, after both survivors had restarted |
| The preferred leader is the first *data* replica | A changed preference forces a transfer under load, here to the node that has just returned |

## The arbiter
It is a `ShardReplica` whose store stays empty, so the lifecycle, routing, status and simulator needed no second kind of replica. Its segments have
128 KiB, and its checkpoint is one file with a position and a configuration (`PositionStore`). A leader sends its *commit* position, and not that of its
checkpoint, which would mean reading up to a whole checkpoint interval of the log only to drop the payloads.

## The controller
`ArbiterPlanner` demotes a replica that its leader has reported unreachable for `arbiterDelayMs`, and promotes it once it is verified and caught up. An
ordinary repair replaces the demoted replica and its arbiter in one change, so the arbiter votes during the copy.

The control tree takes 3 s or more to miss a node, which is longer than the delay. `ArbiterSelector` therefore avoids the nodes that any leader cannot
reach, and zones with several of them.

If only the arbiter's node can take the data, the vote first returns to the dead node. That rebuild is as exposed to a restart as before.

**A wrong guess.** At first any unreachable data replica was demoted, unless another was leaving. In 3 of 4,000 seeds, the growing directory's *learner* died. It got an
arbiter on each added node, the change could not complete, and so none of those nodes became free for the data. Now only a stable set, or one whose change concerns
only arbiters, demotes. A repair whose learner has failed is undone if only an arbiter's node is free.

**Another.** Isolated shards are rebuilt during an outage, and their nodes at first still counted in its threshold. On nine real nodes, that
repair lowered the unresponsive share to a quarter, and all general shards were rebuilt too. Only the hosts of other shards count now.

## Recovery
`--destroyed-nodes` waives voters as before, and the arbiter's vote ensures that the leader reaches its position. The plan also refuses a shard without an
intact majority of data replicas, or in which none reaches that position.

`--accept-data-loss` ignores arbiters. It forces an election among the data replicas, demoted ones included, and lowers the configuration's version by one, so that the
directory's last change applies again.

## Stored formats
Nested records cannot gain fields, so the directory has a new table of shards and its cache a new version. `Format1State` reads the old ones. An old
configuration's data replicas are its voters.

## Limits
- A restart before the exchange commits stops the shard, as does the loss of a survivor and the arbiter before a returned replica's promotion.
- A cluster without a further node has no arbiters, and a directory without a leader creates none.
- A shard gets no new arbiter while it copies a replica.

## Evidence
`ArbiterScenarioTest` restarts, restores and empties the survivors of a lost zone, with the default timing. `CopyChecker` checks rules 2 and 3 before each poll
of every simulated replica. In 125 of the first 200 `list-append-control` seeds, an arbiter became a voter. A variant of `RandomizedFaultTest` exchanges
voters and arbiters at random, with three and five replicas, and counts the copies of each commit.

Nine real nodes in three zones ran on four cores, with 3,000 purchases and as many refunds a second, once. The audit passed.

| Event | Calls without a timely result |
|---|---|
| A zone loses power, and stays down for 40 s | None. Six shards and the directory got arbiters, of at most 652 KiB each on disk. |
| A general node restarts | About 35% of the purchases for 5 s, and none after 7 s |
| A replica of the isolated shard restarts, after that shard's repair | None |
| The zone returns | 1.2% of the purchases in 25 s |

## Changed tests
| Test | Change |
|---|---|
| `ControlPlaneTest.leavesABalancedClusterAndAQuickRestartAlone`, `UnreachableLearnerTest.givesEachLearnerItsFullTimeoutIfAllAreUnreachable`, `PolicyTest.doesNotRepairWhileAThirdOfTheNodesIsUnresponsive` and `repairsAFewShardsAtATime` | They counted versions or operations, which arbiters add. They now compare the data replicas. |
| `RandomizedFaultTest` | After a forced recovery it emptied the leader's learners too, and two of them were then a majority of the next voters. Longer headers exposed that in one seed. |
