# Shards whose histories disagree

## The problem
A forced recovery, or a restore of all of a shard's replicas, loses committed entries that other shards have acted on.
`DataLossScenarioTest` reproduced four consequences before the fix, and all 20 seeds of `DataLossSimulationTest` failed.

- An owner reissued loan IDs, so the return of a lost loan wrote its value into another row.
- A restored borrower repeated a term and its acquire numbers, and accepted an old grant for another row.
- A borrower whose term had gone down was ignored as a deposed leader, so its rows stayed lent.
- Copies of different times formed a healthy cluster in which a payment had been received but never paid.

## Detection
A **position** is a term, a random nonce of that term, and the shard's ID counter, which every logged batch increases. A
shard keeps the first and last position of each of its terms, two small rows per election, so it can tell whether its log passed
through a position however much was compacted. Every link frame names the sender's committed position, and the receiver's
position on which the sender depends. A dependency is logged no later than the effects of the messages that created it.
So a set of restored logs is a consistent cut exactly when each contains all dependencies on it.

A leader that lacks a dependency logs a conflict and drops that peer's frames. **A committed conflict is a real loss:** only
committed positions are sent, a leader has all committed entries of earlier terms, and a leader that hears of a committed
later term can commit nothing more.

The dependent shard must not overwrite its evidence with a position of the restored shard's new term. So it accepts a new
term only from a frame that echoes its dependency as checked. A deposed leader cannot produce that echo either, which
replaced the comparison of terms on a link.

| Option (reasoned, not built) | Why not |
|---|---|
| Compare log indexes or counters | A restored shard passes its lost position after a few local transactions |
| Terms without a nonce | A restored shard repeats its terms |
| Collect all dependencies in `status` | A million entries at 1,000 shards, and loans continue until someone looks |
| Every new leader greets all shards | Three million frames after a full restart of 1,000 shards, even without loans |
| A dependency on every frame | Probes would turn the loss of purely local transactions into a conflict |

A new leader probes the peers that its log names, at most 400 a second. That covers a full restore, in which the dependent
shard has a new leader too. If only the other shard was restored, to before their first contact, neither has a reason to
speak, so each leader also probes one peer in turn every 500 ms.

The cost is 20 to 30 bytes per frame (computed from the encoding), one row per batch and active peer, and after an election
one commit and at most one round trip before loans resume.

## Witnesses
Peers detect only a loss on which they depend, and only after the restored shard has begun to serve. So each data shard also has
up to 8 **witnesses**: the active nodes that rank first by a hash of shard and node ID. A replica with an old directory
therefore asks mostly the same nodes as its lost leader. The leader reports its committed position, and a witness keeps the latest.

- **No false alarm.** A witness holds only committed positions, so the argument above applies unchanged: a committed
  conflict is a real loss. A witness file that is lost, damaged or restored only has less evidence. A shard ID is not used
  again while a node knows it.
- **Evidence survives.** A witness replaces a record of another term only if the report echoes it as checked. A leader echoes
  it only if its log contains it, or a recovery has accepted its loss and the ID counter has passed it.
- **The check cannot be skipped.** Only a quorum without a verified majority can lose commits, and it starts a
  [timeline](replication.md). The log names the last timeline in which the wait ended, so every leader of a later one waits,
  and no other does. A timeline that starts within a term is logged as checked, because that leader has every commit. A
  recovery leaves no check open, since it accepts every earlier loss.
- **Ranges.** A lost move is a lost position. In case no witness recorded it, the leader also waits for the newest directory
  among the replies, and for the claims of each shard to which that assigns one of its ranges. It reports no ranges
  meanwhile, or the controller would assign them back to it.

| Witnesses that do not answer | Wait | Check |
|---|---|---|
| None | One round trip | Complete |
| Any number, but one that answered has recorded a checked position since its own start | 2 s | Complete: that witness was not restored with the shard |
| One | 2 s | Open. One node is no majority of a range's new owner. |
| Two or more | 30 s | Open |

An open check is logged, keeps `status` unhealthy, and ends with the last answer. A conflict stops the shard whenever it
arrives, with one exception. If the wait has ended, and the position's ID is later than the shard's last resumption, copies of the
shard have committed it in a second history. The shard then reports that and keeps serving. IDs follow the clocks, so a wrong clock can only
exchange these two outcomes. The first leader of a new or recovered shard waits at most 2 s, which catches a shard that was founded again, and lost IDs.
So does each successor until the end of that wait has committed.

## Recovery
A recovery moves the shard's term to a later epoch of 10^7 terms (`Terms`). A lost position of an earlier epoch counts as
accepted. A logged recovery record would need a second step after the forced election, which a crash can separate from it;
the term changes with the election, and peers see it anyway. It also covers a peer that is down during the recovery.

Epochs were first consecutive, so a copy from before a recovery, once restored and recovered, repeated that recovery's
epoch and terms. An epoch is now at least the cluster's age in seconds. Terms must stay below 2^53 for JSON: 10^9 terms
per epoch would leave only minutes, within which a script can restore and recover, and Unix time would make every term 16
digits long. Each forced replica can add one to the epoch, so it is at most a few seconds ahead of the clock. If a wrong
clock makes it too low, a peer that depends on the lost epoch reports a conflict, and a second `recover` passes it.

Loans need no settlement protocol. Once IDs and terms are unique, an owner acknowledges and ignores the return of a loan
that it has lost, and a borrower answers the recall of a loan that it has lost as unchanged.

## Identifiers
| Identifier | Why a lost one is not issued again |
|---|---|
| Transaction, scheduled call, loan and move IDs (one counter) | Each term starts at 4,096 times the cluster's age in milliseconds, which no executor outruns |
| Loan and move IDs that a peer has seen | Also without clocks: the counter passes the peer's dependency, and commits, before their link reopens |
| Terms | A recovery starts a new epoch. After a restore they can repeat, with another nonce, and a peer that saw the lost one causes a conflict. |
| Acquire numbers; chunk sequences | Scoped by the borrower's term; by the move ID |

Nothing on disk survives a restore, so only a clock can protect an ID that only a client has seen. A fixed jump at each
recovery fails twice: the same copy restored again jumps to the same IDs, and a counter that is ahead of the clock loses
the clock's protection. Random IDs would not increase.

A scheduled call's ID was the counter followed by 20 bits of shard ID, which the new counter overflows after 25 days. The
shard ID now fills the ID from the top in reverse bit order. The two parts stay disjoint for 35 years at 2,048 shards; beyond
that, a collision also needs the same due time and a move to the same shard.

## A side effect
Drawing the nonce shifted the simulator's random numbers, and `startsShardsTogetherAfterLateNode` failed. Without the draw it
failed for 51 of 300 node delays too. Pre-votes now repeat within half an election timeout, and none of the 300 fails.
