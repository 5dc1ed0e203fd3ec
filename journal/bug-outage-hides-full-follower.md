# `status` blamed the network for an outage that a full disk caused

**Found by** independent testing of full disks, by a model. It was never released.

## How it showed
A follower had no space for its leader's checkpoint when all nodes restarted. The quorum of all voters needs its acknowledgement, so
the shard waited. `status` said "electing a leader; if this lasts, check that its nodes can reach each other".

## Cause and fix
The text of an outage named closed replicas only. It now also names each replica that refuses data, with the reason.

## Limits
The shard still waits until the space is freed. `recover` at first said "no shard needs a recovery", and acted only with `--shard`. It now
also selects a shard that has no leader, no verified majority and a replica that refuses data.

## Tests
`ConsoleSnapshotTest.namesReplicaThatRefusesDataDuringOutage` and `RecoverSelectionTest`.
