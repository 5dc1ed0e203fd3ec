# Keeping compacted log for the change feed

## Problem

A checkpoint frees the log every 128 to 192 MiB, which is about 15 s of `churn`. A consumer of the [change feed](change-feed.md) must be
able to pause for hours. Retention must not slow a restart, fill the heap or the disk, or make commits extend files: that
[doubles an fsync](log.md).

## Options

Only the last was built. The others' numbers are computed from earlier measurements.

| Option | Consequence |
|---|---|
| Delay the compaction, as a backup does | An opening verifies the whole log: 7 s for 25 GB from the page cache, and minutes from a disk. The index takes 8 bytes of heap for each entry, or 350 MB for a day of 500 batches/s. Damage in an old file would make the replica lose its vote. |
| Copy the entries to other files, and reuse each segment at once | The log keeps its files. But every byte is read and written again forever, in bursts of a checkpoint interval. |
| Rename the compacted segment, and append its entries' offsets | While the retained log grows, each new segment is filled with zeros first, as in a new cluster. At its limit, the oldest file is reused, and nothing is written twice. |

## Design

- The name of a `retained-*` file holds its indexes and time, so an opening reads none of it. Replication and recovery ignore these files. They may have gaps,
  and a damaged or deleted one is just released.
- Groups above 128 KiB normally get no prewritten files, and relied on reused ones. `SpareFiles` now prewrites as many files as retention has withheld.
- The limit is a quarter of the **spare** space, retained files included. The first design said a quarter of the capacity, with which five nodes on one disk would
  fill it. Now N nodes leave 3/(N+3) of it, and the limit shrinks as rows and checkpoints grow. A node's oldest file goes first (`RetentionBudget`),
  because a consumer needs all shards from the same time. All files go once `DiskMonitor` needs space.
- A quarter of a developer's disk is still a surprise, so a local cluster sets `changeRetentionBytes` to 2 GiB in all.
- A damaged replica can join another history, so it deletes its retained files.

## What went wrong

With retention as the default of every test's options, four cases of `CheckpointSpaceTest` failed. They define a full disk as the used space plus 24 KiB,
and the replica made room by releasing its retained files. Scripted scenarios now retain nothing unless they ask for it. The random simulations retain.

A stop between a compaction and the renames left a gap, because the recovery deleted every segment file outside the log. That was first accepted, since
other replicas compact at other times. Then `ChangeFeedTest` failed in 2 of 9 full runs: it stops its only replica as soon as it sees a compaction. A cursor also seemed expired while
the compaction's header was being written.

| Option | Consequence |
|---|---|
| The recovery retains every old segment that continues the log | Released and spare files look the same, so erased values would return with a new time. |
| Rename before the compaction | The recovery and running reads would have to find live segments under two names. |
| **List the segments and their offsets in a file before the header** (`ConversionFile`) | One more small file and two fsyncs in the log's queue for each compaction. The recovery completes the listed renames. |

`RetainedLogTest` crashes after each disk step of a compaction, with and without a power loss.

## Limits

- A new replica gets a checkpoint, and no retained files. Replacing all replicas of a shard therefore expires older cursors.
- `DiskMonitor` lists the replica's directory five times a second. Its cost with thousands of retained files was not measured.

`bench/tasks/changes.sh` measures the lag and the costs. It has not run on the benchmark machine yet.
