# A follower that refused a checkpoint never deleted its expired results

**Found by** `FullDiskTest.followerWithFullDiskCatchesUpOnceResultsExpire`, after an unrelated change had added a few bytes to each shard's first batch.

## Cause
A follower that gets no entries learns the expiry floor from its leader's pause notices, which only an exhausted disk got. This follower had 42 bytes more than
that threshold, and too few for the leader's checkpoint of 156 bytes. It refused the transfer for ever, while expired results filled its disk.

## Fix
The leader also sends the notice to a follower that has refused a required transfer.
