# Range ownership after a loss of history

**Problem.** Each shard's log is the only authority on its ranges. A shard that was recovered or restored from before a
move therefore served a range that it had given away, or never served one that it had received. Of the 13 cases of
`RangeRecoveryScenarioTest`, 12 failed before the fix: 5 with two owners, 6 with none, and 1 with a range that could
never move again, because its move ID was reused.

## Options (reasoned; only the last was built)

| Option | Verdict |
|---|---|
| Ask the directory | It follows the shards with a delay, and the same event usually rolls it back too. |
| A recovered shard yields to any owner, and takes what nobody owns | Needs a consistent snapshot while other shards move ranges. Two recovered shards cannot tell which has the newer rows. |
| **A generation for each claim, compared with all shards** | Chosen. A shard's knowledge only grows, so no snapshot is needed. |

A move's generation is its ID. The destination's ID counter already continued from the source's, so generations rise
along a range's path. The source keeps the claim that names its successor, and is thereby the witness of a move that the
destination loses.

## Why one owner remains

A leader whose recovery epoch differs from the stored one serves nothing. It sends its claims to all shards, merges the
newer ones from their replies, and starts a new round after each change. A receiver merges before it replies, and
replies after a commit. So after a round without a change, no shard serves a hash that this one claims, and no shard
knows a newer claim that names it. The moves in progress need three more rules.

| Hazard | Rule |
|---|---|
| The source lost a handoff whose `Activate` is still in the network | It waits until the destination has aborted that move. |
| The destination lost chunks that it had acknowledged | Its report stops the copy. If the handoff had committed, it deletes the partitions that had not arrived whole. |
| Both lost the move, and its `Begin` and `Activate` arrive again | The destination fences every ID that the source has allocated. |

Rows are deleted only at the end. The first design deleted at each merge, which would have emptied a range that left and
returned within the lost entries. The result gets a new generation, so writes after a recovery outrank any older copy.

The price: a recovery, even one that loses nothing, waits until every shard has a leader. A shard without any data
could not be recovered, and would have blocked all others, so `recover` now founds it empty.

## The rows of a lost arrival

A claim says who owns a range, but a shard that has lost the arrival lacks its rows. So the source writes them to an **image** as
it deletes them, in the same batches. After the last round, the recovering shard loads each range that it took from another
shard's claim, if a shard has reported the image of that generation.

- The image is the range at that generation's handoff. The shard's own claim was older, so the image is newer than any
  row that it has of that history, and replaces them all. They are deleted only after the first chunk has arrived.
- The claims do not change, so the argument above stands. A change of claims interrupts the load.
- The adopted claims and a partly loaded range are logged. The next leader deletes those rows and starts again.
- The sender checks the image's size, since its parts expire file by file. A range without a whole image is reported.

## A restore without `recover`

To a shard, a restore of all its replicas is a power loss. Holding every shard after a power loss until all others have
answered would let one dead node stop the whole cluster. So a shard waits only for its
[witnesses](shard-history.md#witnesses), and for a bounded time. What they miss is detected at first contact: a leader
reports to all former move partners when elected, and then to one per second. The stale owner stops serving the range,
and keeps its rows until `recover`. Reports first went through the check of histories, which drops frames between exactly
these shards. They now bypass it, since a claim holds in any history.

## The directory

A directory that lost versions 9 to 12 issued them again, and a node that had cached the old 12 kept its records for
ever. Each controller now starts an epoch of versions, numbered by the time, and a delta across epochs is the whole
state. That alone would make a returning node delete a shard that only it knows. So a node refuses a state that lacks
its records, and sends them to the controller. A recovered directory founds no shard until every active node has
accepted a version. Doing that after every election would block `isolate` whenever a node is dead.

Two directories that run at once can still share an epoch: they can start in the same millisecond, or one can issue over
1,000 versions and reach the other's. A delta of one then applied to a state of the other, which threw in the agent if the
records did not fit, and went unnoticed if they did (`ForkedDirectoryTest`). An update now carries a checksum of the
sender's state. After a mismatch the node logs the conflict and requests the whole state, to which the rule above applies.

## What the random simulation found

`RangeRecoverySimulationTest` found no range with two owners, but two stalls:

- A shard that was restored from before a change of voters never repeated it, because the directory called it finished.
- In 5 of 400 seeds, only the clients still had the latest directory version, and ignored the cluster's. Every
  controller after the founding one now issues a version at once.
