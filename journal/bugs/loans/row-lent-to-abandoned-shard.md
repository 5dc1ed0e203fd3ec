# A row was lent to an abandoned shard, and never returned

**Found by** a model's independent test of replica deletion. Release 0.4.0 has it too.

**How it showed.** A dedicated shard asked for a wallet that another shard had borrowed. Its isolation was undone, and `remove-node` abandoned it. From then on, every read of the wallet
timed out. `status` was healthy, and no restart or recovery helped.

**Cause.** The controller abandons a spare shard that has no loan, but a queued request is no loan. The owner later granted that request, and nothing ended the loan.

**Fix.** A serving owner ends its loans to the shards that have neither replicas nor ranges in the directory, and cancels its fences for them. Such a loan started after the shard had lost its last range, so the shard has
committed no change of its rows. Counting queued requests would instead have blocked the removal and then lent the row to a dead shard. Refusing the grant would miss an owner with an outdated directory,
and the loans that 0.4.0 has stored.

**Cost.** A lookup for each abandoned shard in each timer tick. No format changes.

**Test.** `SpareShardRemovalTest.endsLoanThatFollowsTheAbandonmentOfItsBorrower`. The cancellation of a fence has no test of its own.
