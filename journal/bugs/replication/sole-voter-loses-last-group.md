# A shard's only replica took damage to its last commit for a torn write

**Found by** a review of the recorded limits, by a model, and reproduced in the replication tests.

**How it showed.** With the bytes of its last acknowledged entry and of the following commit record lost, the only replica of a shard
elected itself without that entry, and reported nothing. Only a witness that had stored a later position could have noticed.

**Cause.** Only a later group proves a group durable. With other voters that is safe, because a restarted replica is unverified.

**Fix.** After each group with entries, a shard's only voter writes the log's end to the file `durable-end`, and syncs it before the
entries count as durable. An opening that finds a shorter log reports damage, so the shard waits for an intact copy or for `recover`.

Committing only after a further record in the log was rejected by reasoning: that record usually shares the entry's sector.

**Cost.** A second fdatasync in each commit of a shard with one replica, which was not timed. Other shards write nothing more. The file has
format version 1, and is optional.

**Limits.** The entry is still lost; no other copy exists. The loss goes unnoticed if `durable-end` is damaged or restored too. No record on that disk can prevent this: if every sector that the last commit wrote
is lost, the disk equals that of a power loss before the commit, after which the replica must start. A further record only adds a sector to that set.

**Test.** `SoleVoterDamageTest`.
