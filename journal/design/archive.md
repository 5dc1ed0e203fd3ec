# Continuous backup

## Problem

After the loss of a site and a restore of the last backup, a paid order was gone and its seat was sold again. A backup scans every row, so it
cannot run every few seconds, and it cannot return to the moment before a bad deploy.

## Design

A worker writes one object for all its shards every 500 ms. Unless a row says otherwise, the alternatives were reasoned about and not built.

| Question | Choice | Rejected |
|---|---|---|
| The unit of an object | All shards of a slice, with a header that points to each shard's block | One for each shard: 600 requests a second at 300 shards |
| Where is the index? | In the same numbered stream. Every 20th object, and any that changes the catalog, is a checkpoint with the catalog and the system rows. One conditional write then commits everything. | A separate manifest needs a second write that must agree with the first |
| What is a base? | A backup's copy of one shard, with its own log through a barrier, so it is an exact state. It joins a chain only if the chain contains its position. | A fuzzy scan that shares the chain's log: a scan of another history would go unnoticed |
| Scheduled calls | Data, which the reader collects | System rows, as in a backup: millions of holds in every checkpoint |
| Which shards does a time need? | Those with ranges at the start, and any other from the first batch that depends on it. A new shard starts from an empty base, so `isolate` leaves no gap. | The directory, which the worker sees a second late |
| Is an idle shard current? | Yes, once the chain contains a barrier's `HistoryPosition` | Its commit index, which a shard that has lost entries also reaches |
| A recovery or a restore | Ends the chain. The next base waits for a barrier, which a leader refuses until it is consistent. | Following the log offers cuts with half a recovery |
| A duplicate worker | Stands by after losing a conditional write. The active one pauses if it cannot read a shard. | Exiting: a supervisor restarts it, and each restart can discard the other's unfinished bases |
| When is a base renewed? | When its log outgrows it, with 16 KiB added for each object, or after an eighth of the retention period | By bytes alone, an idle shard's restore would read 1.2 million headers a week, and nothing could be pruned |
| Where does the retention period end? | At the earlier of the worker's clock and the slice's slowest shard, but never so late that it excludes the archive's last restorable time | At the worker's clock: an outage or a wrong clock would empty the archive |
| The metric | The worker reports its durable time in each read, and the replica exports it | A port on the worker needs another scrape target, and is gone when it matters |
| Parallel restores | Slice 0 prepares. The lowest shard logs which source shards are complete, and whoever sees all of them finishes. | Every slice prepares: their deploys would compete |

A shard's time already follows the time in each frame that it receives, within 1 s. So a cut by time alone is nearly always consistent, and shortening the logs
matters only with greater skew. Its test needs a shard whose time is 30 s ahead.

## Checks

A quarter of the simulator's seeds run `ArchiveChecker`: one to three slices, with duplicate workers, kills, tiny bases and a retention of seconds. It cuts a copy of
the objects at random times, which is also the loss of the site, applies the workload's checks of a backup, and restores one cut in slices under faults.
`scripts/mutate 'The archive'` removes each rule. `ArchiveScenarioTest` flips, truncates, replaces and deletes every object in turn.
`ArchiveCommandTest` kills real workers and a restore, with a directory and with MinIO.

## What went wrong

- After a lost response, a worker compares the existing object with its own. Two workers without any base write identical objects, so both would have continued, and
  one could delete the other's unfinished base. The header now has the worker's ID. Found by reading.
- The first test of the time limit passed without the limit: each transaction had its own object, so the search for the object was exact by itself.
- The search for a time failed on any unreadable object that it probed. So one missing object in the middle of a slice made every time unrestorable,
  also those before it and after the next base. It now probes the neighbors at distances 1, 2, 4 and so on.
- Applications were identified by their version. A cluster that returns to copies of its disks uses a lost deploy's version again, and later cuts got the lost jar.
  A chain that starts from a base now fetches the running application, and one that does not follow the last replaces the earlier ones from that time on.
- A new shard's first batch counted as the deploy of a version that preceded the archive. A base now marks its version's time as unknown.

## Limits

- A restore reads each object twice, first to verify it.
- A backup of an archive does not keep its objects from being pruned.
- A worker does not resume from a damaged checkpoint at a slice's end until the objects from there on are deleted. Readers use the previous one.
- In a large archive, `status` learns of damage inside an old object only from the worker's background reads, or with `--verify-all`.
