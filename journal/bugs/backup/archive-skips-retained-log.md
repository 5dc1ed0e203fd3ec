# The archive gave up log that a stopped replica had

**Found by** a model's inspection of the code, and shown with real processes. Two replicas were rebuilt while the worker was down, and it resumed while the third was stopped for 15 s.
The outage's times never became restorable, although the feed delivered the same entries.

**Cause.** The archive had its own copy of the feed's rule for expiry, and that copy gave up after 11 rounds.

**Fix.** Both use `ExpiryProof`, which needs the report of every replica. Waiting alone would stop the archive for as long as that node is down, while the shard commits.
So after 30 s the shard gets a new base, and the old chain still asks for its entries until it reaches that base (`Backfills`). The catalog shows the old chain as ended, and its
end moves. Release 0.4.0 reads that, which it would not do with two open chains.

**What went wrong.** The first version took the new base after 5 s, and asked the stopped replica every 5 s. `--check` then passed before the gap had closed, and an ordinary restart cost a base.

**Cost.** In that state, the lag reaches 30 s instead of 6 s.

**Test.** `ArchiveFaultTest.continuesWhileTheOnlyReplicaWithTheLogIsDownAndThenClosesTheGap`.
