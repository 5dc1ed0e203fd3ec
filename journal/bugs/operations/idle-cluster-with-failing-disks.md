# An idle cluster whose disks returned errors was `HEALTHY`

**Found by** a model's independent test of [the fix for hung disks](idle-cluster-with-hung-disks.md).

**Symptom.** Every sync failed with EIO for 20 s. The verdict was `HEALTHY`, and the next write got `UNAVAILABLE`.

**Cause.** `DiskProbe` left errors to the replicas, but idle replicas write nothing.

**Fix.** A disk whose probes have failed for 10 s counts like a hung one. A failure on a full disk does not count, since that shard still serves reads and deletions.

**Cost.** None.

**Test.** `DiskProbeTest`.
