# A full disk and a power loss left a shard without a leader

**Found by** the simulator, in seed 17 of `ticketing-relays`. It was never released.

## How it showed
A follower's disk filled, and it [discarded its checkpoint](no-space-for-two-checkpoints.md). All nodes then lost power.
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

### A follower with the longest log
The first fix left a case that the simulator then found: the follower keeps appending entries after the discard. If its log was
longer than both others, it could neither stand nor vote, and the shard needed `recover`. The simulator's operator ran that for
every leaderless shard with such a follower, which could have hidden other bugs. That exception is removed.

The follower has acknowledged none of those entries, so its votes need not protect them. It now stores the floor at the discard,
with the flag `acknowledgementsSuspended`, and a restart without the checkpoint votes by that floor alone.

- **Some candidate reaches the floor.** The follower discards only if the permit shows a majority of others to store its whole log.
- **The floor covers every acknowledgement.** The follower acknowledges nothing and does not stand until the flag is durably cleared.
- **The flag precedes every later entry.** Without it, the floor is the log's last position, as before.

Refusing entries after a discard was rejected by reasoning: a follower that writes its own checkpoint would fall behind meanwhile.

### An entry that preceded the floor
A model's review of the code found that the floor was stored only at the next poll, or once the disk was writable. An entry that arrived with
the permit was stored first. After a power loss between the two writes, the follower had the longest log and no flag, and no replica was elected.
Cluster version 3 resumes such a shard by a [transfer of the suffix](../recovery/recover-loses-log-behind-damaged-checkpoint.md). With version 2, it reproduced.

The follower now queues the floor before any later entry, and ignores entries while its disk cannot store the floor. The leader sends them again.
`VoteFloorTest.resumesAfterFullPowerLossIfDiskIsUnwritableAtDiscard` and five cases of `resumesAfterFullPowerLossWhileFollowerStoresFloor` fail without that.

## Cost
The hard state has format version 4, with 17 more bytes; versions 2 and 3 are still read. Each discard writes it twice.

## Tests
`VoteFloorTest` and `CheckpointSpaceTest.resumesAfterPowerLossWithDiscardedCheckpoint`. The case of the longest log first
deleted the checkpoint of a follower that had acknowledged its entries. A real replica counts that as damage, so the test now discards.
