# A replica deleted its rows after its manifest was deleted

**Found by** a review of the recorded limits, by a model, and reproduced in the simulator.

## How it showed
With the file `checkpoint` missing, a replica did not serve, because its log had a gap. But it deleted the rows files as those of an
unfinished checkpoint. With one replica, or the same mistake on all, putting the manifest back restored nothing.

## Fix
If the log is compacted and rows files exist, a missing manifest counts as a damaged one (`MissingManifest`), whose files are kept
until the next checkpoint. With the manifest back, `recover` resumes the shard with all rows. A follower that discards its checkpoint
renames the manifest to `checkpoint.discarded`, so that an unfinished transfer is still deleted. An opening reads the segment headers twice.

## Damage in the log's last group
The same review suspected a silent loss there. Neither case lost a write of a shard with three replicas, so nothing was changed.

| Damage to the last entry | Result |
|---|---|
| After its commit record, which follows within 80 ms | Recognized. The replica rejoins. |
| Before that record | Equals a torn write. The restarted replica is unverified, so the election includes the other copy. |

A shard with one replica has no other copy, so it needs [a second fsync](../replication/sole-voter-loses-last-group.md) to tell that from a torn write.

## Tests
`UnrecognizedDamageTest`. Its two tests of the log pass without the fix.
