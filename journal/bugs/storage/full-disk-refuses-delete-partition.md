# A full disk refused `delete-partition`

**Found by** a model's independent test of limits. With over 1,024 scheduled calls of other partitions, the command deleted nothing.

**Cause.** A full disk accepts only calls that shrink the rows, and a step that only searches, or an empty last one, shrinks nothing.

**Fix.** Every step is accepted while deletions are. It needs the admin token, and logs only its result.

**Test.** `CheckpointSpaceTest.acceptsAStepOfAPartitionDeletionThatDeletesNothing`.
