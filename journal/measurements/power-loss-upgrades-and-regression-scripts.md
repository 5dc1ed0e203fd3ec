# Power loss, upgrades from all releases, and the regression scripts

The regression scripts had last run before arbiters, the change feed, tokens, merged reads and string keys. No run had combined a power loss with arbiters or the archive.
A model that wrote none of that code ran both on real processes, from the unpacked release archive. It found no defect.

Several checks at a time shared nine busy cores, so the nodes of the power and upgrade checks used only the first-tier compiler, and served about 1,000 calls/s.

## The regression scripts

On `6538c8e0`, 123 of 125 scripts passed. `operations/known-1.7-half-applied-after-recover` and `operations/known-2.2-one-empty-disk-and-restart` fail as on every
release, because they assert more than the guarantees. Five of the 123 passed on a second run, on `7cdfd6cd`: the runner had given three the same scratch directory, and two needed
the changes below. `zones/failure-scenarios` is a measurement on 15 nodes, and did not run.
All 125 ran again on `502c8a77`, with the same verdicts and no repetition.

Ten scripts ran as copies. Eight have the changes that [the earlier entry](correctness-checks.md#the-regression-scripts) lists:

- `loans/changing-row-key-livelock`, `loans/loans-exceed-row-memory` and `loans/fast-clock-starves-busy-row`
- `review/healthy-while-disks-are-stalled` and `review/out-of-memory-error-loses-write`
- `time/known-1.12-transfer-retry-with-other-home`, `leads/backup-omits-deployed-schema` and `storage/slow-link-restarts-transfer`

| Script | Change in the copy |
|---|---|
| `time/application-token-calls-directory` | Passes the new fourth component of `DirectoryShard.Change`, without which it does not compile |
| `review/batch-bodies-exhaust-heap` | Requires a logged collection. It no longer needs `jcmd`, since `-Xlog` now applies. |

## The record and its audit

HTTP clients send purchases, refunds, transfers, deposits, holds, checkouts and reads, and record each request, response and time. They retry most requests that have no result.

A retry would execute a lost request again, often with the same result, and so hide the loss. The audit therefore sends a **cancellation** for every write, which returns the stored result or proves that
there is none. The same audit then serves a restored cluster, where it tells exactly which requests the backup has. It requires that:

- every acknowledged write has its first result, and no write that was `NOT_APPLIED` or cancelled has one;
- a backup has all writes that were acknowledged before it began, and none that began after it ended; for a cut of the archive, both times are the cut's, within 2 ms;
- 4,000 ordinary retries get those results too, and every hold expires;
- `wallets`, `orders`, `fanOrders` and each event's counts equal the effects of exactly those results, with no seat in two orders;
- on the original cluster, neither the balance of a wallet that only gets deposits nor an event's order IDs fall in real time.

Each node's data directory is an ext4 file system on its own loop device, mounted with `commit=300,noauto_da_alloc`. A power loss stops the processes, calls `EXT4_IOC_SHUTDOWN` without a flush of the
journal, kills them and mounts again. Log segments and checkpoint intervals have 1 MiB, so that compactions are frequent. In the control, `fsync` does nothing, and the audit reported a lost purchase in both runs.

## Results

| Scenario | Passed runs | Calls, thousands |
|---|---|---|
| Four power losses of all four nodes, some just after one node's, during the next start or during `isolate`. The archive's worker is stopped throughout, and then continues without a gap from the retained logs. | 2 | 75 |
| A power loss while arbiters vote for a dead node, which is declared destroyed and returns. Then one that destroys a disk. An archive runs. | 2 | 64 |
| A power loss during the first start, after `deploy`, and during `add-node` and `remove-node`. The backup's disk loses power just after `backup`. | 2 | 53 |
| Five or six rounds in which a node or a zone, and then further nodes, lose power during demotions, repairs and moves, once on data of b781a51f | 2 | 60 |
| Two of a shard's disks are destroyed while the third is demoted. `--destroyed-nodes` refuses, and `--accept-data-loss` repeats no order ID. The archive's first interval restores up to its last millisecond. | 1 | 12 |
| Each release writes, isolates, is backed up and loses power under load, and is upgraded and finalized. Before that, one upgraded node exits with code 78, and restarts with its old release. | 1 each, and 2 for b781a51f | 187 |
| All four releases in turn, each with its ticketing jar deployed | 2 | 183 |
| Three power losses during the first starts of an upgrade, with one node down that is then declared destroyed. Further ones hit the archive's disk, `upgrade finalize`, and a cluster into which a cut is restored. | 1 for each release | 104 |

Every run also restored its backups, or one or two cuts, into a new cluster and audited that. b3c411d has no `backup`. `bin/hotshard demo` passed its audit in a fresh clone, and from the archive outside the checkout.

## Wrong guesses of the harness

- A directory with a replica on each of five nodes gets no arbiter, since no node is left for one.
- After an upgrade from b3c411d, `recover --destroyed-nodes` does not suffice. The node must start with an empty disk, as `status` says.
- `archive run` exits if no node answers at its start. It relies on its supervisor.

## Not covered

- Torn or reordered sectors. The shutdown drops whole unsynced writes; only the simulator tears them.
- File systems other than ext4, whose `fsync` of one file also commits other files' metadata. That can hide a missing sync of a directory.
- TLS, S3, Java clients, string keys and the change feed during a power loss.
