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

## An attempt to commit without that follower
Elections still needed all voters, but a leader counted an unverified follower as [waived](../../design/destroyed-nodes.md#waived-voters) while it answered and had refused
or discarded a checkpoint. `CheckpointSpaceTest.servesAfterFullRestartWhileOneFollowerHasNoSpaceForTheCheckpoint` then passed, as did 300 seeds of `list-append-errors`.

Few seeds reach that state, so a second build waived an unverified follower that the term selects, whatever its disk. `RandomizedFaultTest` found no violation in 1,200 runs, but 12
scripted tests failed. In `KeptSuffixTest.keepsNothingAfterPowerLossOfAllVoters`, an ordinary power loss reported possibly lost commits, because a voter lacked a timeline
that needs all voters. The other 11 timed out, probably because that build also waives a follower that a recovery needs.

**It was undone, although no loss was shown.** A waived voter is a suspect, so the [safety argument](../../design/replication.md#fault-model) would no longer cover one restored
copy among three voters. The rule needs its own argument, and a way to tell that follower that it has missed no commit.

## Tests
`ConsoleSnapshotTest.namesReplicaThatRefusesDataDuringOutage` and `RecoverSelectionTest`.
