# Gaps between rows of over 8 KiB are not compacted

**Found by** the authors' review of [the compactor](growing-rows-stop-writes.md), by a model. It is open, but smaller than first described.

**Symptom.** One real node got 1,000 MiB of rows, and four of every five were deleted, which left 200 MiB. Each line is one run.

| Row bytes | Growth of resident memory, 12 s after the deletions |
|---|---|
| 8,300 | 299 MiB |
| 20,000 | 238 MiB |
| 20,000, with `-XX:TrimNativeHeapInterval=0` | 1,013 MiB |

**Cause.** Such rows come from the C allocator. A node's JVM trims that every 5 s, which returns the whole pages of each gap. The pages that
a gap shares with its neighbors stay: 4 KiB on average. That exceeds a fifth of a row only below 20 KiB.

**Failed attempt.** A prototype on `BlockAllocator` moved every large block to a new allocation. After the next trim, resident memory was 1.01 times the rows.
But blocks that another thread has allocated, as when a checkpoint is loaded, move to another arena, and their old pages stay until that trim. With a quarter of
512 MiB deleted, the peak rose to between 774 and 832 MiB. That could end a nearly full node, so it was not kept.

**Rejected by reasoning.** Larger slabs for these rows would round every one up by as much as an eighth, which counts against `rowMemoryBytes`, and could
refuse writes after an upgrade.

**Test.** `FreedRowMemoryTest`. Its case of 20,000 bytes failed only because it omitted the trim. It now trims, and passes within the same bound. A case
of 8,292 bytes is expected to fail. Another leaves the trim to a JVM with a node's options, and `LauncherTest` checks that nodes get that option.
