# Deleting a partition

## Problem
A seller must archive last year's events and erase a fan on request. A function can scan and delete, but each application would need its own
loop for each table, and cannot find a partition's scheduled calls.

## Design
The command repeats one bulk call until the partition is empty. A job on the shard would survive the command, but needs stored state that moves
with its range. A repeated command needs none.

- Scheduled calls go first, since they would write rows again or fail forever. They are ordered by time, so the steps visit all of the shard's.
- A lendable table is claimed as a scan claims it. Without that, the step misses a row that a borrower has inserted and not yet returned.
- A name that no table can have is an error. An upper-case UUID has another digest, so it would have reported an erasure of 0 rows.
- The first version returned the next step's arguments as its result, which would have stored the erased e-mail address for another day.
- A step fails if the partition has rows of a table that a rollback has removed.

## The bound on deleted values
`ErasureTest` searches the nodes' files, and `SystemFunctionsTest` the archive's objects. At first, checkpoints and the log had a bound only in logged bytes,
so a shard without writes kept deleted values for ever.

Now each replica ends its last segment once a day, and takes a checkpoint if it has applied anything since the last (`LogAgeLimit`). That covers every deletion, also a function's,
and needs no stored state. The replicas' intervals differ by up to a third, as their checkpoints' sizes do.

| Alternative | Why not |
|---|---|
| A marker that `delete-partition` logs | Functions also delete, and the shards that have borrowed the row would not get it |
| Never reusing a segment's file | Prewritten files make the log's fsync up to three times faster. A file is instead reused only within one interval. |

Later fixes made the bounds hold after [restarts and reuse](../bugs/storage/restart-and-reuse-keep-deleted-values.md), with [wrong clocks](../bugs/storage/wrong-clock-changes-log-retention.md), and in
[result files](../bugs/storage/result-files-keep-deleted-values.md).

With the interval temporarily set to 1 s, 200 simulator seeds passed, with 4,924 faults.
