# An idle cluster with hung disks was `HEALTHY`

**Found by** the model that [made stalls visible](healthy-without-progress.md), and shown on real processes by a model's independent test of the commands.

**How it showed.** 20 s after all disks had stalled, the verdict was `HEALTHY`, and the next write timed out.

**Cause.** `ProgressMonitor` notices only entries that wait, and a shard without stored results writes none.

**Fix** (`DiskProbe`). Each node syncs one byte every 2 s, and reports a sync that is 10 s old. Its shards are then `DEGRADED`, or `UNAVAILABLE` without a majority of other
nodes, and it does not count for a safe restart. The file is unlinked while it is open, so the data directory is unchanged.

**Rejected.** A periodic empty entry would keep every idle shard busy. Syncing only the directory does not reach the device on every file system.

**Cost.** One thread and one sync every 2 s for each node. A stall of an idle disk shows after up to 12 s.

**Test.** `ProgressVerdictTest.reportsIdleClusterWithStalledDisk`.
