# `status` blamed the network for an outage that a full disk caused

**Found by** independent testing of full disks, by a model. It was never released.

## How it showed
A follower had no space for its leader's checkpoint when all nodes restarted. The quorum of all voters needs its acknowledgement, so
the shard waited. `status` said "electing a leader; if this lasts, check that its nodes can reach each other".

## Cause and fix
The text of an outage named closed replicas only. It now also names each replica that refuses data, with the reason.

## Limits
The shard still waits until the space is freed. `recover` at first said "no shard needs a recovery", and acted only with `--shard`. It
selects the shard if the follower has discarded its checkpoint, and so is rejoining. It also does for any other replica that refuses data,
if the shard has no leader and no verified majority. That case was tested only with mock reports.

## Tests
`ConsoleSnapshotTest.namesReplicaThatRefusesDataDuringOutage` and `RecoverSelectionTest`.
