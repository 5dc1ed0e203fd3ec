# A handoff ended the fence of other partitions, whose changes then arrived twice

**Found by** a model's independent check of histories, with early grants.

**How it showed.** One batch ended a fence, lent a row of one partition, and handed off another. The first partition's changes arrived before a cursor, and again after it with another `commitId`.

**Cause.** A page has a batch's handoff before its loans. For the handoff, `OpenLoans` dropped each fence that overlapped the moved range, so the consumer released all partitions before it saw the new loan.
A replay has no moved range, found the partition unsettled, and released its changes again.

**Fix.** A handoff, a `RESET` and the end of a fence each remove only their own hashes from a fence.

**Cost.** None measured.

**Test.** `CommitAssemblerTest`, and `reproductions/found/history/feed-repeats-changes-after-handoff-ends-fence`.
