# A second rollback of the Kafka plugin loses tombstones

**Found by** a model's independent test of [the previous fix](kafka-count-change-after-rollback-replays.md). **It is not fixed, and no fix has been attempted.**

**How it shows.** The new plugin runs two slices, the old one a single slice, and the new one two again. Only slice 0's worker is then rolled back and upgraded. Slice 1 takes a snapshot, and 11 of 20 tombstones were missing.

**Cause.** The computed generation falls from 2 to 1.

**Test.** `reproductions/found/result-files/second-plugin-rollback-loses-tombstones`.
