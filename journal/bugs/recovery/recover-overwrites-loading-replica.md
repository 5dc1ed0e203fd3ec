# `recover` overwrote a replica that was still loading

**Found by** independent testing of the operator's tools, by a model.

## How it showed
One of three disks was lost, one replica lagged, and the third was slow to load after a restart of all nodes. `status`
advised `recover` for other shards. The command also recovered this one, from the empty and the lagging replica, and
exited with 0. All 20 acknowledged purchases were lost, a seat was sold twice, and `status` was healthy.

## Cause
A replica that is loading reports no state, like one on a stopped node. `recover` took both as gone, and `status` asked
for a node "back" that was up.

## Fix
`recover` changes nothing while a reachable node reports a replica of a selected, leaderless shard as closed, for
whatever reason: loading, being created or being reopened. The error names the node and the reason, and `status` shows
the reason too. If the trusted majority needs an empty replica while a node is unreachable, the risk text says that this
node may have the only copy.

Refusing every replica in the state `CLOSED` was the first idea. That state also covers a former voter that no longer
hosts the shard and never will, so the command reads the node's list of closed replicas instead.

## Cost
A replica that can never open blocks `recover` until its node is stopped.

## Test
`CommandLineTest.recoverOverwritesNoReplicaThatIsNotOpenYet`.
