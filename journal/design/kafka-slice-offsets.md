# Which Kafka offset is current after a change of the slice count

## Problem

Kafka keeps the offset of every slice `I/N` that has run. Resuming an outdated cursor [replays old values](../bugs/feed/kafka-earlier-slice-count.md).
Discarding a current one starts a snapshot, which has no tombstones. Release 0.4.0's plugin can run any task at any time. It resumes whatever it finds, and stores a **legacy offset**, which has only a cursor.

The first design numbered each change of the count with a generation, which the offsets of slice 0 determined. The old plugin erases those numbers, and
[three patches](../bugs/feed/kafka-second-rollback-loses-tombstones.md) that inferred them each failed on another history.

## Invariants

1. A cursor is discarded only if an overlapping slice of another count has stored an offset later.
2. A cursor is not resumed if such a slice has, later, delivered beyond it.
3. While only this plugin runs, each change of the count starts a snapshot, even if no row has changed.

## Rule (`SliceOffsets`)

An offset has `cursor`, which the old plugin reads, and `predecessors`: a checksum of each overlapping offset of another count that the task read at its start.
A task compares its own offset with each of those, and takes a snapshot if one outdates it. It depends on no other task of its count.

| Own offset | Other offset | The own one is outdated if |
|---|---|---|
| New | Any | It does not list the other, which has therefore changed since. |
| Legacy | New | The other lists it, and the other's cursor is ahead. |
| Legacy | Legacy | The other's cursor is ahead. |

A checksum covers `predecessors` too, so it changes with each change of the count. The second row needs positions because the old plugin can store an identical offset again.

**Ahead** (`CursorOrder`) means later for some shared hash and earlier for none. Positions on different shards are ordered by the ID counter, which a move carries along.
Cursors of different clusters, ranges within a handoff and equal terms with different nonces prove nothing, so the task resumes, as 0.4.0's does.

Without transactions, Kafka does not fence the previous count's tasks. A running task therefore reads its predecessors again every 10 s, so that a paused worker's late offset does not outdate it.

Positions alone were rejected, by reasoning. They break invariant 3 for an idle slice, and an offset from a lost history could outdate every later one.

## Limits

- Invariant 1 has one exception. If the old plugin has returned to an earlier count, and is upgraded before its replay has reached the other count's legacy offset, a snapshot starts.
  No rule can avoid that, because the same offsets result if the other count ran last, where invariant 2 demands the snapshot.
- Two legacy offsets can also be misordered if a recovery has lowered a shard's position, and the operator changed the count instead of deleting the offsets.
- Kafka cannot list offsets for a task. Of a count above 128, a task reads only the first slice that overlaps its own, and misses a run without that slice.
- A late offset still outdates a task that stops before it has stored the refreshed list, or whose start found no offset of that slice.

## Cost

A start reads up to 12,223 offset keys, instead of 4,096. An offset has about 14 bytes for each predecessor. The plugin includes the cursor's parser, and has 2.8 MB instead of 2.4 MB.
No slice waits for slice 0 any more.

## Checks

`SliceOffsetsTest` checks the invariants in every history of 4 task runs, and in 20,000 seeded ones of 20. A run has either plugin, any slice of the counts 1 to 3, and is idle, lags or catches up.
Generations failed both, for example when the old plugin ran slice `1/2` alone between two runs of `0/1`.
