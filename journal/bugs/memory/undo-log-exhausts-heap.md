# One large deletion ended every leader

**Found by** independent stress testing and testing of functions, by models.

**Symptom.** A call that deleted 10,000 rows of 35 KB, which is within every limit, ended its leader with
`OutOfMemoryError`. The retry ended the next leader. A scheduled call did so after every restart.

**Cause.** `UndoLog` copied each replaced value into one doubling array. The limits count only new bytes, so one call could
add 4 GiB. No test for a full batch counted those bytes, and spare batches kept their arrays.

**Fix.**
- The row store no longer copies a previous value above 108 bytes, which has a block of its own. It retains that block, and
  the undo log holds its address. A commit frees the block, and an undo links it to the row again. So a deletion needs no
  memory for its values and its undo copies none. This covers calls, returns of loans and the cleanup after a move alike,
  because all go through `EffectWriter`.
- A batch is full once it replaces 4 MiB. The batches in flight are charged to the node's `HeapBudget`; without capacity a
  full batch stays open, and the leader takes no calls or link messages until a commit.
- A leader keeps at most 8 spare batches, and trims the buffers that one large call has grown.
- On a shard that is out of row memory, the test for growth no longer copies the rows that a call deletes.

Refusing such a call with `TOO_LARGE`, as the testers suggested, would have broken legal calls, and left a stored scheduled
call failing for ever.

On one node with the default heap, one call now deletes 65,535 rows of 65,500 bytes.

**Cost.** Overwriting a value above 108 bytes allocates a block instead of copying the old one. Not measured.

**Wrong guess.** `getUsedBytes` first included the retained blocks. The checkpoint interval follows that figure, so a leader
that could not commit postponed its checkpoint, which `CommitScenarioTest` noticed. The blocks were counted as rows before
the change that replaced them, so leaving them out lets memory exceed its limit by at most the effects in flight.

**Tests.** `EffectWriterTest.replacesLargeRowsWithoutCopyingThem`; `ReleasedLargeDeletionTest`, on directories that
`a1e7bf5d` left with such a scheduled call.
