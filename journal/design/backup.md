# Backups

## Problem
There was no backup. Exports taken during a sale were off by $69,918 when reconciled, and copies of the data directories fit
only the cluster that wrote them. A backup needs one cut across all shards, must not slow a sale, and must load into a cluster
of another size.

## The cut
| Option (only the last was built) | Verdict |
|---|---|
| Stop loans on all shards for a moment | The hot shard would wait for the slowest one. |
| A backup number in every link frame; a shard logs its cut before it handles a later number (Chandy and Lamport) | The first plan. It changes the links, the log and every leader, and a lost replica needs a new round. |
| **Compute the cut from the logged dependencies** | Chosen. The request path does nothing. |

To [detect lost history](shard-history.md), every shard already logs the committed position of each peer on which it
depends, no later than the effects. That entry even states that a set of logs is a consistent cut exactly when each contains all
dependencies on it. So the command asks each leader for a confirmed commit index, and extends each log, entry by entry, until no
dependency points beyond one. A dependency committed before its dependent entry was written, so the search never passes the
moment of the last answer.

Neither this nor the marker sees causality through a client. Of two transactions on different shards that share no row, a cut
can hold only the later one, if both fall between the first and the last leader's answer.

**Loans** are settled by the command, so the files do not depend on the loan formats. An outbox entry applies if the owner still
lists the row as lent. After an [early grant](early-grants.md) the owner can lack the record, and the command takes the borrower's
copy by the rule of a fence. **A range** belongs to the claim of the highest generation. Between handoff and activation that is
the destination, which has all rows because the handoff depends on its last acknowledgement.

## One shard's state at the cut
| Option (only the last was built) | Verdict |
|---|---|
| The durable checkpoint, and the log from there | No scan, but a busy shard's log reaches 1.5 times its rows. A backup could be 2.5 times as large, and an export would hold most of a table in memory. It would also freeze three storage formats. |
| Cut first, then scan with copy-on-write | A hook in every write. If that follower fails, the cut is gone, and all shards start again. |
| **A fuzzy scan, the log from its start, and the cut last** | Chosen. It is a checkpoint's argument in a range move's format. A failed replica costs one shard's copy. |

Entries are read from the log, not buffered as they are applied, so a session holds no memory and works on a leader too. The
replica delays compaction for it, up to the limit for a lagging follower.

## Restoring
Writing checkpoint files for stopped nodes would be faster, but needs access to every machine. A restore instead goes through
the leaders' logs, as a move does. All shards freeze, all load, and only then all resume. Chunks are a function of the files and
the frozen ranges, so one counter per source shard makes both a failover and a repeated command safe.

Copying the ID counter is not enough: the old cluster went on issuing order IDs after the backup, and a young cluster's clock
bound is far below them. So a restored shard keeps the old cluster's creation time as the origin of that bound, and moves pass
it on.

## What the checks found
- The first version filled a chunk before it replied. With many small result files on a slow disk, no reply came before the
  timeout, and the backup failed on a healthy cluster (4 of 1,200 seeds). A reply now waits for at most one read.
- I expected a restore that does not freeze to run scheduled calls on partial data, and wrote a test for that. The planted defect
  passed it, because the scheduler notices loaded rows only when ownership changes. A read of the partial shard detects it.
- A stored result can be 1 MiB, which is also the limit of an HTTP body. The restore's route has a higher one.

## Measurements
One 32-core machine with one disk; 8 nodes of 2 cores, 3 replicas; `churn` with 64 hot clients. [docs/backup.md](../measurements/figures-before-0.4.0.md#speed-of-backups)
has the times on an idle cluster.

The first version scanned 32 MiB/s per node and synced 2 MiB at a time. These runs of 15 s on 4 GB of history ran in this order.
The machine then ran out of memory for other reasons, so they were not audited.

| Backup | Paid p99 of the median second; of the worst, ms |
|---|---|
| None | 6.8; 20.0 |
| To the nodes' disk | 10.0; 11.3 |
| None | 6.8; 7.4 |
| None | 6.3; 7.0 |
| To a file system in memory | 8.8; 13.1 |
| To the nodes' disk | 11.1; 33.0 |

So about half of the cost was the shared disk, and half the nodes' work. The rate is now 16 MiB/s, and a sync covers 512 KiB.

With those, one audited run of 60 s alternated between no backup (15 s in all) and complete backups to the nodes' disk. The
median second had a paid p99 of 8.5 ms without and 8.4 ms with one. The three worst seconds, of 22, 43 and 107 ms, all had a
backup. The 43 ms came with the processes' first backup request, whose codecs were generated on an event loop; decoding has
since moved off the loop, which was not measured. The 107 ms coincided with a checkpoint, on a machine short of memory. Its cause
was not isolated. The times on an idle cluster predate the new rate and sync size.

With one replica and 12 GB (`REPLICAS=1 bench/tasks/backup.sh 12GB`), backup, export and restore took about 22, 34 and 25 s on a
loaded machine, after subtracting about 70 s for which each command was suspended. 40 GB needs about 60 GB of memory and 85 GB
of disk, which were not free.

On real processes, a backup under load survived the kill of a node that it was copying, and its revenue equalled the wallets'
payments. Its restore from 8 shards into 3 was killed halfway and repeated. The wallets and orders then equalled the backup's.

## The spikes at a backup's start and end

During `churn` on a Xeon machine without steal, the second with a backup's first requests had a paid p99 of 54 ms, and the next
four had 10 to 15. The class loading log showed why: every node, the hot leader's too, spent about 20 ms of its loop on linking
the lambdas and type switches of its first backup request. Besides, all shards copied a second's log in one burst at the end of each round.

The warm-up now sends those requests (4f87857), and a paced copy follows the log continuously (be05fab). With both, the same six seconds
had 5.2 to 7.9 ms. These are single runs, and the two changes were not measured apart.

An EPYC machine has no margin, because `churn` alone saturates its disk. Halving the scan's rate only made the backup longer,
and was not kept. These are alternating audited runs of 24 s, each after an `onsale` on the same cluster:

| Scan rate per node | Paid p99, ms | Background p99, ms | The backup, s | Steal, CPU seconds |
|---|---|---|---|---|
| **16 MiB/s** | 23.2; 13.6; 15.9 | 17.2; 10.8; 12.5 | 9.0; 5.9; 6.2 | 7.4; 0.6; 3.1 |
| 8 MiB/s | 20.6; 15.4; 16.8 | 15.0; 11.3; 11.8 | 11.1; 10.8; 16.2 | 11.1; 0.7; 0.7 |

## Limits
- One process receives all shards, so its machine's network or disk bounds a backup. There are no incremental backups.
- A scan is paced by the cluster's write rate of the last second. A crowd that only reads does not slow it.
- An export and a restore keep in memory the keys and small rows that changed during the backup.

## A restore that waited for ever

One of 100,000 seeds (`ticketing` 529495 at 8cfc67b) began a restore during a range move. The source dropped its copy silently,
as a deposed leader does. That was enough while destinations asked on a timer, but on sequenced links they ask only a new
leader. So the destination kept its move, and never became ready. The source now sends the abort.
