# The simulator and the history checker

## Problem

The promises must hold in interleavings that real processes reach too rarely, and that cannot be repeated when they do.
The simulator runs the production `ShardReplica` and `ClientCore` from one event queue and one seed.

## Decisions

- **List-append, as in Elle.** Every operation returns the list that it saw, so the order of writers is known and checking
  is one cycle search. A general linearizability search is exponential, and was not built.
- **Deletes without ambiguity.** A deleted row reads like one that never existed, which would hide its place in the order.
  So half of the lists move between two rows on each append. That deletes rows, and a lost delete shows as repeated elements.
- **Rejections with a position.** A rejection has no value, so a guard compares a list's length with a bound. "Too short"
  and "too long" each become one edge of the graph.
- **A few kinds of fault per seed**, with durations and latencies drawn on a logarithmic scale.
- **Lost disks in only 40% of seeds.** At first 300 seeds needed 164 forced recoveries, so many shards had been blocked
  for much of their run. With fewer lost disks and sparser faults it is about 13 per 100 seeds.

## Planted defects

The first 8,000 seeds passed, which said little. Each defect below was then planted alone, by a temporary edit, and run
with the list-append workload. The first simulator missed an acknowledgement before fsync and an unconfirmed read, two of
the most important. These changes were made together, and not measured apart:

- Half of the faults fire directly after a client gets a result, and disks are up to 16 times slower, so a power loss can
  land between an acknowledgement and its fsync.
- A leader is cut off together with a read-only client while its monotonic clock runs slowly. Otherwise it steps down
  before a successor commits, or one write blocks all its later reads.
- Caught-up followers' rows are compared throughout, and half of the seeds end with a full power loss.

| Defect | Failing seeds of 500, first version | Of 1,000, after the changes |
|---|---|---|
| A follower acknowledges before fsync | 0 | 22 |
| A read is not confirmed | 0 | 14 |
| A restored disk is trusted | 2 | 5 |
| A grant's term is not checked | 0 | 4 |
| A recall leaves its acquire outstanding | 1 | 5 |
| A recall is answered without confirmation | 1 | 4 |
| An undo does not cancel the checkpoint | 0 | **0** |
| The result lookup on disk is skipped | 328 | not rerun |
| A retry does not attach to its parked original | 391 | not rerun |
| A loan is reclaimed on a timeout | 213 | not rerun |
| A grant is sent before its commit | 78 | not rerun |
| A return is acknowledged before its commit | 24 | not rerun |
| An expired request ID executes | 2 | not rerun |
| The log never syncs | 197 | not rerun |
| Recovery does not rewrite the last group | 2 | not rerun |

Several defects fail under 1% of seeds, so the fixed set of 250 per workload can miss them. Run thousands after a change
to replication or loans.

## Bugs found

In 32,000 seeds after those changes, at about 120 seeds per second on 8 threads:

1. **A new shard refused valid request IDs.** Its time started at 0 and followed the quorum's clocks. With one clock 17
   hours behind and one voter not yet heard from, every ID looked too far ahead. The time now starts at the cluster's
   creation (`ShardMetadataTest`). By reasoning, the same refusal remains if one clock is far behind and another replica
   is down for over a minute.
2. **A replica reported itself verified with nothing on its disk.** An emptied replica with a slow disk held its
   incarnation entry only in memory. The shard looked healthy, so a second disk was damaged; a power loss then emptied
   the first again, and the shard could not resume. Verification now waits for the entry's fsync (`VerificationTest`).

A later run found a third, with ticketing seeds 3339 and 13052:

3. **A verified replica still opened as damaged.** The marker of a damaged checkpoint made every opening report damage
   until the next checkpoint. A replica whose log was complete rejoined by replaying it, and wrote no checkpoint. The
   shard looked healthy, so a second disk was damaged; a crash or an fsync error then restarted the first replica, and two
   of three were rejoining. No data was lost, but the shard needed an operator. Opening now records the damage beside the
   hard state before it discards the checkpoint, so verification clears it, and the marker only retains the damaged files
   (`DamagedCheckpointTest`). Delaying verification until a new checkpoint was only reasoned about: the shard would have
   no fault tolerance while that is written.

## Scripted scenarios and mutations

Random seeds reached some rules rarely or never: an undo during a checkpoint, exports, full memory, size limits. So each
rule has a scenario that holds back chosen messages, and `scripts/mutate` keeps the planted defects repeatable. It
replaces text in a copy of one class, because a switch would put each defect into the production code. A general mutation
tool was not tried: most of its mutants would say nothing about the protocol's rules.

All 54 planted defects are detected, in 3 minutes on 8 shared cores. A trusted restored disk is the rarest for the random
simulation: it first failed at seed 419 in one run and at 925 in another. The first run also showed that
`ignoresIncarnationEntryOfEarlierStart` passed without its rule, because a later check for durability hid it.

Reading the engine against its guarantees gave seven suspicions that a scenario could test. All seven failed at first,
although 2,000 seeds of each workload had just passed. The random workloads have small rows, ample memory and faults of
2 s, and check nothing about delay.

| Bug | Fix |
|---|---|
| An idle leader reported `REQUEST_EXPIRED` from a floor that it had not logged, and its successor executed the ID. | That reply logs the floor. |
| Returns of many large rows made a 36 MB batch, which fits no frame. | Link frames are dropped while the open batch exceeds 8 MiB. |
| Rows inserted through loans grew their owner past its memory limit. | A grant says whether its rows may grow. |
| Scheduled calls that waited for an unreachable shard had no limit. | Above 16 MiB, due calls stay in their rows. |
| Records of failed scheduled calls were never deleted. | Each new one deletes one that is past the retention. |
| Calls that needed a healthy and an unreachable shard used up the healthy one's share of parked calls. | A call is charged to the shard that it awaits now. |
| A scan starved while other shards kept inserting into its table. | See [loans.md](loans.md). |

## Relays

Every simulated node can run the production `RelayRouter`, and clients follow its offers. A workload of 80 requests/s
never has the 24 senders in 50 ms that switch relays on, so the simulator adds senders to the meters. Real clients in that
number were only reasoned about: each seed would cost tens of times more. Frames of relays are not duplicated, because
nothing sends one twice, and a client that is refused `NOT_APPLIED` relies on that.

Four of the first 1,200 seeds failed for one cause. A relay that had lost its cached directory answered the root's pings,
but closed the connection of every client whose path named a node that it did not know. No answer was wrong. It now
ignores such pings, so the root leaves it out. The 15 seeds that run in CI missed a planted defect, a client that accepts a
relayed reply to its earlier connection, so that rule has a scripted test.

## Returning machines

100,000 seeds missed two ways to sell a seat twice, because the simulator shared the assumption of the
[proof](replication.md): a node ID was one machine, whose old process had ended before the next began. Now a node ID can
have several machines. Each has its own endpoint, and each sender resolves the ID to one of them.

The return needs several steps in order, each of which waits for a healthy cluster. So `ReturningMachines` is a sequence
with random parameters that replaces the safety phase in a fifth of the seeds, and not one more independent fault.

| Failures before replicas had a logged identity | First version | Final version |
|---|---|---|
| `list-append`, 1,000 seeds | 119 | 128 |
| `ticketing`, 1,000 seeds | 126 | 134 |
| `list-append-control`, 500 seeds | 6 | 23 |
| Scripted cases inside the fault model | 65 of 82 | |

- **The first version rarely finished a repair.** Other faults ran throughout, and one restart beside a missing voter
  blocks a shard. Of 163 runs with a controller, 7 repaired two or more voters. Two thirds of the runs now replace their
  voters before the other faults start, and 186 of 587 get that far. A longer wait did not help.
- **Only one node may start an outdated directory.** Such a process is registered, catches up, and can then hold one of
  the two copies of a commit. The run ends by destroying the old machines, so two of them would lose data by themselves.
  Scripted cases return the disks of several nodes.
- **Two false alarms.** A paused leader still reports healthy followers, so the simulator took a repair for finished and
  emptied a second voter. And a process whose successor is logged still calls itself verified, so the simulator expected
  an election from a majority that did not exist. The final column above was measured before the first correction.

A replaced relay exposed a defect of the client. Its connection to the old machine was half-open, while the root reached
the new one and kept offering it. Each unanswered probe closed only the connection to the root, so a healthy shard stayed
unreachable. No answer was wrong.

## Not covered

The random workloads make no exports during faults, no ID conflicts or failing scheduled calls, and reach no size or memory limit. Only
scripted scenarios do, each in one interleaving. A shard whose disks are all nearly full refuses its own writes, but still
logs loans and returns.

## The first 100,000 seeds

Four seeds failed, for three causes. Two were in the engine:
- **A deposed owner crashed on another leader's loan** (`list-append` 32453). A leader that is cut off keeps granting loans
  that never commit, with IDs that its successor also uses. A borrower that had not yet heard of the successor returned
  the real loan to it, with more rows than its own loan of that ID. No answer was wrong, since nothing that it did could
  commit, but the replica threw. It now ignores a return that does not fit.
- **A backlog of result files stopped scheduled calls** (`list-append` 33265). They store no result, so now only a full
  disk stops them.

With all three fixes, the same 100,000 seeds pass on 057eafa: 60,000 of `list-append`, 36,000 of `ticketing`, and 2,500 and
1,500 with the control plane. They hold 78 million results and 2.2 million faults.
