# The log's files

## Problem

Every commit waits for an fdatasync on two machines. On the development disk one takes about 0.15 ms in a file whose
blocks are already written, and about 0.4 ms in a growing file, where the file system commits metadata too. So segments
should be overwritten. But an overwritten file holds old bytes after the log's end, which must never be read as entries,
and recovery must tell a torn last write (discard it) from damage to synced data (stop voting).

## Design

| Question | Choice | Rejected (reasoned about, not built) |
|---|---|---|
| Stale records in a reused file | Each record's checksummed header names its segment sequence and its offset. | A checksum chain: a follower that receives the same entry again after a torn write would revive the stale record behind it. |
| Truncation | One more record. Each opening starts a new segment, so no offset of a segment ever gets two records. On a [full disk](../bugs/storage/full-file-system-closes-replica.md), it zeroes the tail instead. | Overwriting in place needs the old tail zeroed and synced first, during a failover. One segment per truncation costs 16 MiB each. |
| Torn or damaged? | The first record of a group is flagged. One group is unsynced at a time, so a flagged record after a bad one proves damage. | A separate file with the synced length costs a second fsync per commit. |
| Rollover | A file's name is only an identity. Its sequence is in its header, which shares the first group's write. | Renaming a spare file puts a directory fsync on the commit path. |
| Compaction and reset | The newest header names the oldest retained segment, so each is one atomic write, and a missing file is noticed. | Deleting files in order makes a damaged oldest header look like a finished deletion. |
| Failed fsync | Opening writes the last group again before syncing it, because Linux keeps such pages cached and clean. | Only syncing: planted as a defect, and the simulator fails 2 of 500 seeds. |
| Vote | A temporary file and a rename. | Two slots in one file: a bit flip in the newer slot silently brings back the older vote. |

Repair erases the evidence of damage, so recovery first sets a flag in the vote file, which the next saved hard state
clears.

Two spare files are kept ready and filled with zeros in synced steps of 512 KiB. Compacted segments join them, so
zeros are written only while the log grows. Filling stops when groups average over 32 KiB: there bandwidth matters more
than the metadata commit. The threshold was estimated, not tuned. [latency.md](../measurements/latency.md) later raised it, and paced the filling.

## Measurements

One thread appends at a fixed rate for 3 s, directly after opening, with 16 MiB segments and a pretouched heap. Latency
is from an entry's due time until it is durable. Single runs, with a load average of about 40 on 32 cores.

| Entry size, rate | Compaction | p50 ms | p99 ms | max ms | Bytes written per byte logged |
|---|---|---|---|---|---|
| 1 kB, 1 MB/s | no | 0.36 | 1.3 to 1.9 | 6.6 | 20 (three files prewritten for 3 MB) |
| 16 kB, 16 MB/s | no | 0.32 | 1.6 | 6.7 | 2.9 |
| 150 kB, 300 MB/s | no | 0.88 | 12 | 15 | 1.02 |
| 150 kB, 300 MB/s | every 128 MiB | 0.36 | 2.1 | 7.7 | 1.03 |
| 5 MB, 300 MB/s | every 128 MiB | 4.9 | 14 | 17 | 1.02 |

Opening 858 MB from the page cache took 0.24 s, and reading all its entries another 0.24 s. A cold cache was not measured.

## What went wrong

- The first recovery allocated a buffer per segment and copied each payload. On a heap that was not pretouched it
  opened 858 MB in 5.9 s, and 477 MB in 0.9 s with a 1 GiB heap limit: the first touch of a page is very slow on this
  virtual machine. It now reuses one buffer and verifies payloads in place. The 0.24 s above includes both that change
  and the pretouched heap; they were not measured apart.
- In an earlier run without a pretouched heap, two of the 300 MB/s cases stalled for 0.4 and 0.6 s.
  Fresh pages are the suspected cause, but
  that was not confirmed. Direct I/O would avoid the page cache's share; see below.

- Sequences first started at 1, and recovery took a group header with any later sequence for proof of damage. So a
  client had only to guess an offset: a record stored inside a payload made the log report damage once its file was
  reused, as it would on every replica (`takesNoPayloadInReusedFileForARecord`). Sequences now start at a random 62-bit
  number, and only the next 2^20 count. A salt in each header was the other option (reasoned about), but it is lost
  with the header, which is one of the cases that recovery must recognize.
- Recovery read the last group a second time to rewrite it. After a failed fsync the cache can drop those pages between
  the two reads, so it now writes the bytes that it verified. This was found by reading, and not reproduced.

## The CPU cost of a sync

Three logs took 15 to 25% of a core on a hot node. A C program alternated the variants 600 times on prewritten files, on
a loaded host. The ranges are three runs, with groups of 3 to 20 kB.

| Variant | CPU µs per group | Context switches |
|---|---|---|
| Buffered write and fdatasync (kept) | 123-206 | 2.7-3.0 |
| Buffered, `O_DSYNC` | 118-204 | 2.7-3.0 |
| `O_DIRECT` with groups padded to 4 KiB, and fdatasync | 105-192 | 2.7-3.0 |
| `O_DIRECT` and `O_DSYNC` | 105-189 | 2.7-3.0 |

Direct I/O saves 7 to 15%, which does not justify a padded format and uncached catch-up reads. The cost is in the three
requests to the virtual disk: the data, the inode (this ext4 has no journal) and the flush. Only fewer syncs remove them.

Prewriting took another 4% of the replica threads' time. Syncing every 512 KiB instead of 128 KiB, in writes of 32 KiB,
cut it from 1,450 to 780 µs per MiB. Writes of 1 MiB took 550 µs, but raised each later sync from 108 to 143 µs, probably
because the kernel visits every block of a large folio. The effect of the larger step on commit latency was not measured.

## Limits

- Damage inside the very last group looks like a torn write. That is safe only because a restarted replica is unverified.
  On an idle shard the last group is now a [commit record](../bugs/recovery/lost-commits-overwritten.md), so damage to any entry is recognized.
  A shard's only voter [records its log's end](../bugs/replication/sole-voter-loses-last-group.md) in a second file.
