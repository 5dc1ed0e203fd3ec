# A radix trie with dense pages

## Problem
At 1825e50 the row store took 24 to 27% of the hot leader's samples in `scripts/benchmark-executor`, 68 to 73% of a
follower's and 48% of the wallet owners'. In `churn`, a refund searched the event's B+tree five times: two prefetches, two
reads and a write. Grants arrive by owner, so orders were inserted out of key order, and leaves split and regrew.

A prototype indexed orders with a flat array, but its tables were configured by hand, and it freed little.
[row-store.md](row-store.md) has the designs before this one.

## Design
- A partition's rows are in a path-compressed trie with 6-bit digits. A child owns a range of digits, as in a B-trie, so
  sparse keys still share leaves. A bitmap of the range starts makes a step one population count.
- A leaf has variable-length rows in key order, with each row's length at its end. A search starts at the last row.
- A leaf that overflows within 64 consecutive keys becomes a page with a directory and unsorted cells. Each row that enters
  a page earns its table a credit, and credits buy pages in advance. So rows that arrive out of order never pass through a
  leaf, and a wrong prediction wastes a bounded amount.
- A prefetch leaves the partition's entry in a small cache. Another cache maps a key straight to its page.

Only reasoned about: one block per row under a qp-trie, about 56 bytes for an order whose target is 52; and a chain of
appended rows per fan, which only moves the cache misses to the lender's read.

## Each change by itself
Nanoseconds per call on an otherwise idle 32-core Xeon virtual machine. Each build adds one change to the previous, and the
builds of a table alternated in 25 slices of **one** run. Equal code differed by up to 4% on followers; leaders vary more.

| Build | `churn`: leader | Follower | Owners | `sales`: leader | Follower |
|---|---|---|---|---|---|
| 1825e50 | 2,232 | 569 | 790 | 1,251 | 502 |
| Agrona's `UnsafeApi` (2d3f52d) | 2,211 | 526 | 727 | 1,160 | 447 |
| The trie, leaves and pages (ee0327e) | 1,986 | 312 | 744 | 1,224 | 482 |
| Fixed effect headers in the log (962b0a7) | 1,961 | 317 | 725 | 1,228 | 436 |
| Cached partition entries (55ec487) | 1,974 | 317 | 742 | 1,175 | 419 |

The new log format also took a `sales` call from 117 to 102 bytes, and a `churn` call from 78 to 73.

| Build | `churn`: leader | Follower | Owners | `sales`: leader | Follower |
|---|---|---|---|---|---|
| 7683815 | 2,189 | 364 | 928 | 1,310 | 481 |
| Cached pages (15c0969) | 2,030 | 329 | 884 | 1,295 | 447 |
| Pages sized from the credits (c305223) | 1,960 | 332 | 904 | 1,245 | 437 |
| Only a hash for a row's first put (5d0a744) | 1,815 | 324 | 866 | 1,255 | 437 |
| Extendible directory of partitions (b70c1a5) | 1,956 | 320 | 860 | 1,260 | 431 |
| No undo log for puts, as an upper bound | 1,922 | 327 | 851 | 1,209 | 428 |

The directory's gain is below the noise. It stays because profiles show its walk falling from 61 to 38 ns in `sales`, and
from 160 to 97 for the owners. `UnsafeApi` had been rejected for needing a JVM flag. Nodes now pass the flag, and any other
JVM falls back to segments.

## All changes together
1825e50, and then 1825e50 with only the classes of this entry. One alternating run, with the five mixes running at once.

| Mix | Leader | Follower | Owners |
|---|---|---|---|
| `churn` | 3,183; 2,598 | 783; 384 | 1,103; 986 |
| `remote` | 2,641; 2,212 | 711; 311 | 1,181; 1,104 |
| `sales` | 1,779; 1,566 | 686; 513 | |
| `shop-churn` | 2,419; 2,064 | 557; 326 | 661; 604 |
| `shop-sales` | 1,290; 1,209 | 487; 397 | |

## Tried and dropped
One more such run of `sales`. Each variant changes only the first build. None was committed.

| Variant | Leader | Follower | Why not |
|---|---|---|---|
| b70c1a5 | 1,066 | 405 | |
| Appending a fan's order without comparing any key | 1,046 | 406 | No gain, so an unsorted leaf would not pay for its sorting |
| Leaves that start with two cache lines | 1,022 | 377 | 64 more bytes for each fan with one or two orders |
| Not loading a new block before writing it | 1,054 | 422 | No gain |
| Unchecked stores into the batch | 1,000 | 392 | Near the noise (the follower's code is unchanged), for giving up bounds checks |
| The JVM's copy routine for short values | 1,004 | 412 | No clear difference |
| C2's default inlining limits | 1,015 | 390 | [warm-up.md](warm-up.md) |

**Undo as (address, old bytes)** was not built. It would allow the blind append, which gains nothing, and no undo log at all
gains 2 to 4%. **The write set as the batch's tail** was not built either: the copy that it saves is 1% of a `sales` profile,
and borrowed or rewritten rows must stay out of the batch.

## Other keys
500,000 rows with 24-byte values, in a plain loop on a loaded machine, one run. Each cell is 1825e50 and then the trie.

| Keys | Memory / encoded rows | Put, ns | Random get, ns |
|---|---|---|---|
| Consecutive | 1.15; 0.70 | 63; 54 | 445; 272 |
| Consecutive, in 8 interleaved runs | 1.21; 0.72 | 263; 29 | 522; 314 |
| Ascending, 5,000 apart | 1.15; 0.92 | 111; 76 | 601; 464 |
| Random | 1.27; 1.12 | 653; 342 | 649; 564 |
| (time, ID), nearly ascending | 1.02; 0.95 | 432; 143 | 716; 695 |
| Partitions of 5 rows | 1.29; 1.19 | 461; 427 | 621; 529 |
| Partitions of 25 rows | 1.05; 1.04 | 460; 510 | 503; 681 |
| Partitions of one row | 3.72; 3.51 | 532; 345 | 636; 321 |

The price is in the last row but one: such a partition was one leaf of 1 KiB, and is now a node and two leaves. A value of
109 to 254 bytes now has its own block, which is one more cache miss.

## Checkpoints store whole blocks
Loading a checkpoint had become slower than in b3c411d, and the trie made it worse. The profile was flat: varints, the order
check, the insertion and the copy, about 60 ns for each row. Writing one cost the shard's thread 40 ns per row.

So a checkpoint now stores a leaf's bytes, or a page's bitmap and cells, as one run (27f26a5). The loader validates the run,
and links it into the trie. A fuzzy checkpoint can mix blocks from tries of different shapes; a run that does not fit is
loaded row by row. The file is 12% larger, because a leaf's keys are not differences. That matters where the network limits
a catch-up.

One shard with 30.7 million rows of the history mix, in ms of one thread's CPU time, three runs in turn:

| Build | Load | Copy | Row memory |
|---|---|---|---|
| b3c411d | 1,708; 1,607; 1,673 | 1,514; 1,313; 1,539 | 1,441 MB |
| 1825e50 | 1,906; 1,897; 1,913 | 1,549; 1,361; 1,335 | 1,447 MB |
| 27f26a5 | 1,022; 956; 1,031 | 309; 318; 315 | 1,247 MB |

With `bench/tasks/restart.sh` and no checkpoint, a single node with three shards on two cores replayed the 3,628 MB log of
a 4 GB history in 12.1, 11.7 and 11.3 s from the start of its process: 301 to 322 MB/s of log. That log is a bulk load. A log
of sales was not timed; the followers' figures above imply about 230 MB/s for each core.

In a cluster of three such nodes at 27f26a5, without warm-up and with cached files, a restart from checkpoints took 5.8, 4.8
and 4.7 s: 695 to 851 MB/s of encoded rows. A catch-up took 7.8, 7.9 and 7.3 s: 508 to 549 MB/s. Row memory was 0.99 times
the encoded rows after the load and 0.94 after a restart, and the process had 4.6 to 4.7 GB resident.

## Wrong guesses, and what remains
I expected the new leaves to halve the follower's `sales`. They gained nothing until the caches removed the repeated descents.
A follower takes about 0.32 us for `churn`, as the prototype's does, but 0.41 for `sales` against 0.23. The leader's rows and
effects are still a third of its `sales` profile: cache misses for the directory, the entry and the leaf, and three puts
of about 130 ns each under the profiler, in which no method has over a tenth. In `churn` they are a sixth.

The owners gained little. Half of their time in the store is prefetching groups of about a dozen fans, too few to hide three
dependent misses. In this benchmark all owners share one core's cache, so a return misses again what the grant loaded.
