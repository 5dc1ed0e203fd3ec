# Which Kafka offset is current after a change of the slice count

## Problem

Kafka keeps the offset of every slice `I/N` that has run. Resuming an outdated cursor [replays old values](../bugs/feed/kafka-earlier-slice-count.md).
Discarding a current one starts a snapshot, which has no tombstones. Release 0.4.0's plugin can run any task at any time. It resumes whatever it finds, and stores a **legacy offset**, which has only a cursor.

The first design numbered each change of the count with a generation, which the offsets of slice 0 determined. The old plugin erases those numbers, and
[three patches](../bugs/feed/kafka-second-rollback-loses-tombstones.md) that inferred them each failed on another history.

A **run** is one start of a task. Without transactions, Kafka does not fence earlier runs, so a paused worker can store a **late offset** at any time.

## Invariants

1. A cursor is discarded only if a run of an overlapping slice of another count has begun after the cursor's run. A late offset of an earlier run therefore outdates nothing.
2. A cursor is not resumed if such a run has delivered beyond it.
3. While only this plugin runs, each change of the count starts a snapshot, even if no row has changed.

Where the offsets cannot order two runs of this plugin, the task resumes, since a replay loses no tombstone.

## Rule (`SliceOffsets`)

An offset has `cursor`, which the old plugin reads, and two fields that are fixed at the run's start:

- `runs`: the run's random ID, and those of the slice's three previous runs.
- `predecessors`: the `runs` of each overlapping offset of another count, or a checksum for a legacy one.

A task compares its own offset with each of those offsets, and takes a snapshot if one outdates it. It depends on no other task of its count.

| Own offset | Other offset | The own one is outdated if |
|---|---|---|
| New | New | The other lists its run. |
| New | Legacy | It does not list the other, and the other's cursor is ahead. |
| Legacy | New | The other lists it, and the other's cursor is ahead. |
| Legacy | Legacy | The other's cursor is ahead. |

The first row keeps invariant 1 under any timing, because a run cannot list an ID that did not exist at its start. The others need positions, because a legacy offset does not identify its run.

**Ahead** (`CursorOrder`) means later for some shared hash and earlier for none. Positions on different shards are ordered by the ID counter, which a move carries along.
Cursors of different clusters, ranges within a handoff and equal terms with different nonces prove nothing, so the task resumes, as 0.4.0's does.

The first version of this rule compared checksums of offsets, and read them again every 10 s. It [failed on late offsets](../bugs/feed/kafka-late-offset-restarts-snapshot.md).

Positions alone were rejected, by reasoning. They break invariant 3 for an idle slice, and an offset from a lost history could outdate every later one.

## Limits

These can start an unexpected snapshot:

- If the old plugin has returned to an earlier count, and is upgraded before its replay has reached the other count's legacy offset, a snapshot starts.
  No rule can avoid that, because the same offsets result if the other count ran last, where invariant 2 demands the snapshot.
- Two legacy offsets can also be misordered if a recovery has lowered a shard's position, and the operator changed the count instead of deleting the offsets.
- If either offset is legacy, a late one that is ahead can outdate the other. The same offsets result if its run began last, where invariant 2 demands the snapshot.
  So can an offset that lists a legacy one, if a late offset has rewound that slice and the old plugin's replay stores the listed cursor again.
- If the count changes and changes back during one pause, the late offset replaces the current one of the same slice. A restart before the task's next offset then sees only the first change. A second key for each slice could show it, and has not been tried.
- A worker that is paused while it starts a task, before it reads the offsets, begins a run of the previous count when it returns. The offsets equal those of a change back to that count.

These can replay changes on a return to an earlier count, instead of a snapshot:

- A late offset is legacy, or no run of the other count has listed its run. That needs a run whose first offset was late, or over three restarts during the pause. A late offset can also replace the one that listed a run.
- Kafka cannot list offsets for a task. Of a count above 128, a task reads the overlapping slices only if the first of them has an offset.

## Cost

A start reads up to 12,223 offset keys, instead of 4,096, and the overlapping slices of each count above 128 that has run. An offset has up to 56 bytes for its own slice and for each overlapping one. The plugin includes the cursor's parser, and has 2.8 MB instead of 2.4 MB.
No slice waits for slice 0 any more.

## Checks

`SliceOffsetsTest` checks the invariants in every history of 4 task runs, and in 20,000 seeded ones of 20. A run has either plugin, any slice of the counts 1 to 3, and is idle, lags or catches up.
The short histories, and another 20,000 of 30 steps, also have runs that store no offset, and late offsets of any earlier run.
Generations failed both, for example when the old plugin ran slice `1/2` alone between two runs of `0/1`.
