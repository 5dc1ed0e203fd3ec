# The replay of a log kept closing a replica on a full file system

**Found by** a model's independent test of full disks.

**How it showed.** After a restart of all nodes, one replica failed with `results-0: No space left on device` at each opening, and the shard did not serve.

**Cause.** The replay filled a generation of results, and any failed write stopped the replica.

**Fix.** `SpillQueue` keeps such a generation in memory, and repeats the write every second. At half of `resultMemoryBytes` the replay pauses. The replica still votes, and a leader hands over.
A write for which a checkpoint or a scan waits still stops the replica, since that frees the unfinished checkpoint's space.

**Cost.** None measured.

**Tests.** `FullDiskReplayTest`, and `reproductions/found/disks/replay-on-full-file-system-keeps-closing-replica`.
