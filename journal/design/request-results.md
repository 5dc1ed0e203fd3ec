# Request results

## Problem
Every write looks up its request ID, misses, and stores a result. One shard must keep 80 million results within
128 MiB of memory, and a fresh ID must not wait for the disk. The target for a miss and an add together was 30 ns.

## Design
Results are appended to fixed-size generations in native memory. A full generation is written to one immutable hash
file once it is committed, and stays in memory until its space is needed. An ID's timestamp selects the generations and
files that can hold it. The byte layouts are in `RecordArena` and `ResultFileFormat`.

**Skewed clocks.** With one open generation, a single ID from a clock 30 s ahead raises the maximum timestamp of its
file, and every fresh ID reads that file for 30 s. A single old ID likewise makes its file a candidate for every old
lookup. `LaneSelector` estimates the present from the IDs and sends future, present, recent and old IDs to separate
generations, and eviction takes the lowest maximum timestamp. Merging the future lane, or the two past lanes, into the
present one fails `SpillingResultStoreTest`. Only reasoned about: a Bloom filter per file (false positives send fresh
IDs to the disk, and each lookup probes one filter per file of the last 30 s), and one bucket per second of ID time
(clients could open 86,400 buckets).

**Checkpoints do not seal generations.** Sealing would leave up to four nearly empty generations and small files per
checkpoint. A checkpoint instead writes the present prefix of each open generation to a file that only it refers to.

**Hash files, not sorted files** (only reasoned about). Grouping by hash is a counting sort, and a lookup needs no
per-block index in memory: it reads two offsets and one block. Sorted files would save about two bytes per result.

## Measurements
All figures are from a shared 32-core AMD EPYC virtual machine (1 MiB L2 per core, one L3) under other load. Repeats of
one configuration differ by up to 60%, so small differences are not established.

One thread, no file I/O, 1 million IDs per second of ID time, results of 6 to 30 bytes; mean ns per result:

| Index | Generation | Miss and add | File encoding |
|---|---|---|---|
| Linear probing, 4-byte slots with a 9-bit tag | 8 MiB | 63, 76 | 88, 173 |
| same | 4 MiB | 82 | 68 |
| same | 1 MiB | 52 | 42 |
| same, absolute addresses without bounds checks | 8 / 4 / 1 MiB | 90 / 68 / 41 | 134 / 61 / 31 |
| Groups of 8 one-byte tags, offsets in a separate array | 8 MiB | 58, 63 | 125, 184 |
| same | 4 MiB | 50, 57, 73 | 68, 56, 146 |
| same, with the index and each block's records prefetched (chosen) | 4 MiB | 46, 52, 70 | 45, 66, 67 |
| same | 2 MiB | 45, 52, 75 | 43, 47, 56 |

The first guess was that a 1 MiB index would stay in a 1 MiB L2; the arena streams through the same cache. The second
was that bounds checks dominate; removing them gained nothing consistent, so they stay. The cost is cache misses: within
one generation it falls from about 180 ns at the start to 31 ns once the index is warm. The 30 ns target is therefore
met only with a warm index. The first native call took 115 ms, so opening a store now makes it.

`FullSizeStoreTest`: 80 million results on ext4, one ID in 64 from a clock 30 s ahead. File writes and syncs run on the
same thread between batches, which empties its caches.

| | Linear probing, 8 MiB | Chosen |
|---|---|---|
| Miss and add | 244 ns | 103 ns |
| Writing files, syncs included | 385 ns | 197 ns |
| Batch of 1,000: p50 / p99.9 / maximum | 244 / 747 / 115,019 µs | 91 / 540 / 19,735 µs |
| Disk bytes per result (18 of them the result) | 31.0 | 30.8 |
| Old ID from the page cache: p50 / p99 | 14 / 58 µs | 13 / 45 µs |

No fresh ID needed the disk, and memory never exceeded the budget. The cause of the 19.7 ms maximum was not isolated.

## Later changes
A group's 8 tags and 3-byte offsets now share 32 bytes, and are accessed unchecked; [call-path.md](call-path.md) has the
figures. Only the open generation used to be prefetched. On a node with a backlog of 400 ms at 1.6 million calls/s, lookups in
sealed generations took 8% of the executor, so every generation that covers an ID's timestamp is now prefetched. That change
was not timed by itself.

## Limits
- One background thread wrote about 5 million results/s to this disk. A higher sustained rate ends in `isBacklogged`.
- With fresh IDs, files are not merged: 80 million results make about 1,000. A lookup reads the files whose range covers its ID,
  which is one or two per lane plus most files of the old lane.
- After a restart or an install, all results of the checkpoint are on disk. If one client's clock was ahead, fresh IDs
  read the disk until that time has passed.

## New IDs with old timestamps
Fans in a waiting room send IDs that are 0 to 10 minutes old. Every file of the sale then covers every timestamp, so a
new ID read hundreds of files, and the on-sale fell from 80,000 to 20,000 results/s. A ten-minute sale has 48 million
results in 600 files, and the budget leaves about 14 bits for each.

| Option (estimates) | Verdict |
|---|---|
| A filter per file | 600 cache misses per call |
| A table of fingerprints with file numbers | 9 of the 14 bits name the file, so several percent of new IDs would read the disk |
| Five filters that are recycled in turn | Each is always full: 2% of new IDs match, and 96,000 reads/s |
| Lanes by ID time | No help if all IDs have one timestamp, such as the start of the sale |
| One Bloom filter | 0.2% match at the end, but each match reads 300 files: 48,000 reads/s |
| **One Bloom filter, and merges of 16 overlapping files** | Chosen: about 5,000 reads/s at the end |

The filter is derived state. A background task fills it from the files, so no format changed, a restart rebuilds it, and
the executor only tests it. It exists only while more than one in 32 added IDs is old, because it takes 80 of the 128 MiB.

One node on two cores of a rented machine, one replica, 8 clients, one run:
`bench onsale --duration 600 --connections 8 --background-rate 2000 --set hot.maxRequestIdAgeMs=600000` gave 80,004
decisions/s (lowest second 76,921), a rejection p99 of 7.3 ms and a background p99 of 6.4 ms. It left 94 files, and passed
its audit.

**Limits.** The filter takes keys down to 8 bits each, which is 84 million. It is rebuilt once at most half of its keys
are still needed; until then, later files are read without it. While it is being built, after a restart too, old IDs
take the slow path.

## The cost of a fresh ID
An ID that is newer than everything outside the open generation is now decided from one group of tags. `find` fell from 160
instructions to 66.

Two designs gained nothing measurable, and were removed. The figures are the leader's ns per call in two alternating runs.
Identical builds differed by up to 8% in `churn` ([call-path.md](call-path.md)).

| Design | `churn` | `remote` | `sellout` |
|---|---|---|---|
| Neither | 1,911; 1,644 | 1,373; 1,197 | 321; 274 |
| An index of 32 KiB for each window of 5,120 results, with time bounds (619cde4) | 1,604; 1,670 | 1,334; 1,180 | 311; 271 |
| A rejection in 24 bytes instead of 35, without its partition hash (ea5e072) | 1,723; 1,520 | 1,310; 1,186 | 303; 295 |

The three low `churn` figures all come from processes in which the compiler had removed 20 bytes of allocation per call, which
neither design affects. The windowed index does stay in the cache, and its followers were 4 to 8% faster. But the misses
that it avoids were already overlapped, and the benchmark is its best case: with skewed clocks or a backlog, a lookup probes
up to 16 windows.
