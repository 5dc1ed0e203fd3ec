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
`ErasureTest` searches the nodes' files, and `SystemFunctionsTest` the archive's objects. Results and archives have bounds in time. Checkpoints and the
log have one only in logged bytes, because nothing but the log's growth starts a checkpoint or ends a segment. Recycled segments have none.

A bound in time needs three changes in storage, none of which is built: a checkpoint that is due by age, a segment that ends early, and deleting
instead of recycling a segment that contains an erasure. The age must survive restarts.
