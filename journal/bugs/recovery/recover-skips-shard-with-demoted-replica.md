# `recover` skipped a stopped shard that had a demoted replica

**Found by** a model's independent test of the fault model with arbiters. Release 0.4.0 has it too.

**How it showed.** A replica was paused until an arbiter voted. A second replica and the arbiter were then emptied, and the first resumed.
`recover --accept-data-loss` said that no shard needed a recovery, although the shard had no leader. Only `--shard 0` resumed it.

**Cause.** The command took a verified majority of the data replicas for a shard that resumes by itself. A demoted replica has data, but no vote.

**Fix.** `ShardSummary.hasVerifiedQuorum` also requires a majority of the voters. The selection of data shards and of the directory share it. It costs nothing.

**Tests.** `VerifiedQuorumTest`, and `reproductions/found/manual/recover-skips-shard-with-demoted-replica`.

## What the same test showed about the fault model

With one replica down, the test emptied or restored a second replica and the arbiter. No acknowledged write was lost, and no stale read was served.
Restored copies needed no operator. Emptied disks needed `--accept-data-loss`, whereas a shard without an arbiter needs `--destroyed-nodes` or nothing.
Two of three voters have then lost their votes and registrations, which is why the fault model counts the arbiter's disk.
