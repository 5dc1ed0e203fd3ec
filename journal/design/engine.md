# The executor and its batches

## Problem
A leader must execute ahead of commit, or every transaction would cost a replication round trip on the hot shard. It
must then be able to take back what it executed, and must reveal nothing that could be taken back.

## Undo log against an overlay
Reasoned, not both built.
- **Overlay:** the store holds committed rows only, and uncommitted batches sit in a hash map above it. Stepping down
  is trivial and checkpoints never see uncommitted rows. But every read pays a second lookup, every row is written
  twice on the leader, and scans need an ordered overlay per partition. `listOrders` is a tenth of background traffic.
- **Undo log (chosen):** a write goes to the store at once, and the store appends the previous value to the batch's
  undo log in the same lookup. The cost is one rule: an undo cancels the checkpoint that is being written.

## Engine state is rows
Loan records, the outbox, scheduled calls and the shard's time are rows of system tables. The log format therefore has
three effects (put, delete, result), and undo, checkpoints and catch-up need no case for any of them. Everything else
that a leader knows lives in one `Leader` object, which is dropped when it steps down and rebuilt from those rows.

## Whole rows only
The starting design allowed a same-length overwrite at an offset, to save log bytes on hot rows. Logging a hot row once
per batch saves more (a later put of the same length overwrites the earlier effect in the open batch), and leaves every
effect idempotent, so replay over a fuzzy checkpoint needs no special rule.

## Keys are two integers
A row key is (partition hash, table, long, long). Byte-string keys would be more general, but every comparison, hash
and loan message would pay for it. A UUID fits; text keys must be mapped to integers by the application.

## Scheduled calls are ordered per shard, not per partition
Keeping them in the home partition would need a time index over all partitions, rebuilt by each new leader from a scan
of the whole shard. One system table keyed by (time, ID) is that index already. Each row names its partition.
