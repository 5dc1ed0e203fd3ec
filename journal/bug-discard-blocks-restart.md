# A full disk and a power loss left a shard without a leader

**Found by** the simulator, in seed 17 of `ticketing-relays`. It was never released.

## How it showed
A follower's disk filled, and it [discarded its checkpoint](bug-no-space-for-two-checkpoints.md). All nodes then lost power.
The follower stayed `REJOINING`, and the two other replicas stayed candidates until an operator ran `recover`.

## Cause
A log that started after the checkpoint counted as damage, so the replica lost its directory ID. The quorum of all voters needs that ID.

## Fix
A replica whose log and vote file are undamaged keeps its ID, and stores the log's last position as its *vote floor*. It stands in
no election below that position, and refuses candidates below it, also after a leader has reset its log and after further restarts.
Its votes thus equal those of a replica with the whole log, and the quorum rule is unchanged. It acknowledges only what it has
received again. A forced replica ignores the floor.

Keeping the ID without a floor was rejected by reasoning: with an empty log, the replica would vote for a former voter whose
configuration is outdated.

## Cost and limits
The hard state has format version 4, with 16 more bytes; versions 2 and 3 are still read. If the follower's log was longer than both
others, nobody can win its vote, and the shard still needs `recover`, which loses nothing. The simulator's operator runs it
for every shard without a leader that has such a follower, without comparing the logs, so only the tests below would notice a regression.

## Tests
`VoteFloorTest` and `CheckpointSpaceTest.resumesAfterPowerLossWithDiscardedCheckpoint`.
