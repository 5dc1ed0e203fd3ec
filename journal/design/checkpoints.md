# Checkpoints

## Problem
A shard must restart, and catch up a replica, without its whole log. Writing the checkpoint may neither pause the shard
thread for much over 100 µs nor delay the log's fsyncs, and a damaged checkpoint must never be used.

## Design
A checkpoint is a `Manifest`, a file of `RowBlock`s and a list of result files, which successive checkpoints share
through reference counts (`SharedFile`). The byte layouts are in those classes' Javadoc and in `CheckpointSource`.

- **Pacing needs no clock.** Two blocks of 512 KiB alternate: one is filled while the other is written and synced. An
  fsync of the log waits behind at most one append, and a slow disk slows the copy. A rate limit was only reasoned
  about: it needs a clock and a figure for each disk. Large files are deleted by truncating 32 MiB at a time. The effect
  of either on the log's latency has not been measured.
- **Files are opened per task.** A stopped disk runs no further task, so a descriptor kept between tasks would leak.
- **A block's checksum precedes its data.** The CRC of data followed by its own CRC is a constant. With trailing
  checksums, the manifest's whole-file CRC would not notice a valid block of another file.
- **A transfer is decoded as it arrives**, on the READ queue, and a chunk is acknowledged when it is both written and
  decoded. The digests are computed from the bytes that were written, which are not read again.
- **Opening reads every byte**, result files included. A lookup or a transfer that meets a bad checksum stops the
  replica, and the next open finds the same damage without anything having to be recorded on a failing disk. The price
  is an open time that grows with the retained results.
- **Damage is remembered by renaming the manifest.** The damaged files stay until a new checkpoint is durable. An intact
  manifest of an unknown version is an error, not damage, so a downgrade discards nothing.
- **Copy sizes scale with the memory budget**, so simulations with a few rows still get fuzzy checkpoints and transfers
  of many chunks.

## Measurements
`FullSizeStoreTest` on a shared 32-core AMD EPYC virtual machine with ext4, under other load; one run each. Disk tasks
run on the calling thread, so nothing overlaps, and reads come from the page cache. The rows are 20 million values of
32 bytes in 5 million partitions, 784 MB on disk. The row store also became faster between the two runs.

| | Steps of 32 KiB | Steps of 16 KiB (chosen) |
|---|---|---|
| One copy step: p50 / p99 / p99.9 / maximum | 169 / 265 / 502 / 2,541 µs | 26 / 77 / 190 / 1,701 µs |
| Write rows | 87 MB/s | 187 MB/s |
| Load rows | 197 MB/s | 299 MB/s |
| Open with 2.5 GB of result files | 0.44 s | 0.35 s |
| Transfer and install those files, without a network | 212 MB/s | 224 MB/s |

The first checkpoint of a process had one step of 4 to 7 ms, probably class loading.

### Restart and catch-up on real processes
One shard on three nodes of 2 cores, on a loaded host, with files in the page cache and no warm-up. A follower is killed
and started again. Times run from the start of its process, which takes about 1.6 s, until it has every row.

| State | Restart | Emptied directory |
|---|---|---|
| 1.0 GB of encoded rows, all in the log | 8.2 and 8.7 s | 9.4 s |
| The same before the follower's apply path changed, at another time | 7.6 s | 12.3 s |
| 1.44 GB of row memory: checkpoint of 928 MB, results of 144 MB, log of about 160 MB | 8.2 s, open after 5.2 s | 13.0 and 13.4 s |
| The same with a put per row instead of `RowLoader` | 10.1 s, open after 6.2 s | 14.5 s |

The 1.0 GB took 1.10 GB of row memory, in a process with 1.78 GB of anonymous memory. Only loading a checkpoint exceeds
200 MB/s. Replaying the scattered effects of `churn` reaches about 80 MB/s of log, and the log can grow to 1.5 times the
row memory, so replay dominates a restart just before a checkpoint.

### Early checkpoints of a quiet shard
The profile of a replay is flat, at about 250 ns per row; loading a checkpoint takes about 125 ns. So the policy changed,
not the replay: below 1 MB/s of log, a checkpoint starts at an eighth of the row memory, and an idle shard copies in
steps 100 µs apart, which took 24 s for 1.33 GB. The same rule for a busy shard was rejected by reasoning: it would
checkpoint without pause. The cost to the calls of a quiet shard was not measured.

The node has 2 cores and default settings, and its files are in the page cache. Load with `bench churn --step load
--history-size 4GB --fans 1000 --background-rate 0` on 3 nodes, wait for the checkpoints, and run `bench/tasks/restart.sh
[--empty]`. Rates are of encoded rows, from the start of the process.

| Rows per node | Commit | Restart, s | MB/s | Catch-up, s | MB/s |
|---|---|---|---|---|---|
| 4 GB in three replicas, no other job | Before: all in the log | 25.9 | 154 | | |
| | b36497e: early checkpoints | 8.2; 11.0; 8.9 | 363 to 489 | 22.0 | 182 |
| | 0bb2885: the warm-up waits for the replicas | | | 16.8; 19.9; 19.6 | 201 to 239 |
| 1 GB in one replica, loaded machine | Before, under a profiler and without a warm-up | 13.7 | 73 | | |
| | 0bb2885 | 9.2; 7.9; 6.7 | 108 to 150 | 8.4; 8.1; 9.0 | 111 to 123 |

### One gigabyte, without other load
These runs are from two rented 8-core machines, A and B, with the same commands and `--history-size 1GB`: a checkpoint of
734 MB and no log. The versions ran alternately. Times are in seconds from the start of the process; 200 MB/s is 5.0 s.

Both cores are busy throughout. A restart at 7cd064d took 10 s of CPU time on A: the main thread's class loading 1.5, C1 1.2,
C2 1.3, page faults 1.2 to 3.0, and most of the rest for reading and decoding. A catch-up adds 3 s, mostly for sockets and writes.

| Machine | Version | Restart | Catch-up |
|---|---|---|---|
| A | 7cd064d | 6.3; 5.9; 5.9 | 8.4; 8.7; 9.2 |
| A | Decoding while the chunks arrive (096175c) | 6.1; 5.7; 5.7 | 6.5; 7.8; 6.8 |
| A | Also reflecting on one command only (0196fd9) | 5.8; 4.6; 5.3 | 6.6; 8.1; 7.3 |
| A | Also `MemorySegment.ofArray` in `NativeMemory`'s copies; dropped | 4.9; 6.1; 6.2 | |
| B | 7cd064d | 4.4; 4.1; 4.7 | 5.7; 7.1; 6.6 and 7.7; 7.1; 7.5 |
| B | Both changes | | 6.2; 6.4; 6.3, beside the second three |
| B | f3b769e | 4.5; 3.6; 4.6 | 6.6; 6.2; 7.3 and 7.1; 7.2; 6.4 |
| B | f3b769e with an AOT cache | 3.5; 3.0; 4.3 | 5.9; 6.3; 6.4 |

- A restart is at 217 to 277 MB/s on B, as it nearly was before, and at 172 to 218 MB/s on A. Building one command makes
  the node listen 0.2 s earlier.
- A catch-up **misses the target**, at 138 to 161 MB/s. It needs 11 s of CPU time on 2 cores. Overlapping the decoding gained
  1 to 2 s, but f3b769e shows little of that. The likely cause is 0618a20, which lowered the priority of the thread that
  writes the chunks.
- The AOT cache saves 0.7 s of class loading, and does not shorten the load. It is not the default: it fits only one JDK build
  and one set of jar files, so each machine would need a training run, whose end takes 10 s.
- One run each without `AlwaysPreTouch`, and with higher thresholds for C1, was within the noise.

### Replaying a long log
The warm-up waited for replicas that were closed or rejoining, but not for one that replayed its log. It now does (bf48f71).
With checkpoints turned off, 90 s of `churn` left a log of 972 MiB:

| Version | Restart, s | C2 CPU time, s |
|---|---|---|
| Warm-up during the replay | 16.5; 15.5; 16.0 | 7.2 to 7.3 |
| **Warm-up after it** | 12.6; 13.2; 12.6 | 2.5 to 2.8 |

The replay itself takes 10.3 to 10.9 s on one thread, about 95 MB/s, and its profile is still flat: puts 42%, prefetching 20%,
results 8%. So a shard that is killed while busy misses the target. Two remedies were only reasoned about. Half the checkpoint
interval halves the replay, but doubles the time during which a hot leader copies rows. Replaying on two threads needs a row
store with several writers, and a 2-core node has no idle core then.

A new learner is limited to 32 MiB/s.

## Checking the tests
Each of these planted defects fails the tests: omitting either directory sync of a publication, the directory sync of
recovery, or the file sync; publishing before the end position commits; recording the start position as the end; and
writing uncommitted results.

## Limits
- A transfer sends every result file, even those that the receiver has, and cannot resume.
- Only the gap before the log's first entry shows [a deleted manifest](../bugs/storage/deleted-manifest.md).
