# When a replica may destroy its copy

## The rule
A replica destroys a copy only on proof that a majority of other data replicas has durably stored its commits. Where a recovery or a restore
can have lost commits, no such proof exists, so the replica keeps what the shard may lack.

Release 0.4.0 had this rule in `DiscardCoordinator`, and weaker versions elsewhere. One [lost 99 acknowledged writes](../bugs/storage/unreadable-replica-deletes-second-copy.md).

## Every place that deletes, truncates or resets a replica's files

| Place | What goes | Proof |
|---|---|---|
| `ReplicaLifecycle.emptyUnreadableFiles` | All files | A `RebuildPermit`: an entry that the leader appended after the request is committed, and durable on a majority of others. The hard state must name the leader's timeline, unless the shard has only one. Otherwise the files are renamed. |
| `ReplicaContext.discardCheckpoint` | The checkpoint | A `DiscardPermit` for the whole log |
| `ReplicaFilesRemovedException` | The rows in memory, after another program has removed the files | The same permit. `RemovedFilesDisk` keeps a failed task from closing the replica earlier. |
| `ReplicaDamagedException` | The rows in memory, if a result file is damaged | A `RebuildPermit`, and a verified quorum without this replica. The replica is open, so [no commit counts it](../bugs/replication/open-replica-outruns-its-permit.md) from shortly before the permit. None after a wrong checksum before cluster version 3, as in release 0.4.0. |
| `ReplayRequiredException` | Result files that no checkpoint lists | None, since the checkpoint and the log hold their results |
| `ReplicaLifecycle.abandonIncompleteReplica` | The same rows, if the shard has no leader | None, since the operator accepts a loss. Memory without files can neither vote nor lead. |
| `ReplicaSupervisor.deleteReplica`, open replica | All files | The directory omits it, and its log has the removal, or a successor has committed the removal and all commits of this replica in the same history. Possibly committed entries are copied first. |
| The same, closed replica | All files | The leader has committed the removal and the files' commit point, and no timeline that can lose commits lies between them |
| The same, closed and unreadable for 45 s | All files | The same, for the hard state's commit point, or for the origin if that is unreadable too. It needs cluster version 3. Otherwise the files stay, and `status` warns. |
| The same, abandoned spare shard | All files | For a repair delay, other leaders have committed the ownership of all hashes, and had no loan or move with it. A leader that is recovering or suspended reports no hashes. Below cluster version 3, or if the directory can be an older copy, the next row applies too. |
| The same, abandoned creation | All files | The directory abandons only an empty shard, and the replica's own rows have neither a range nor a handoff. Unapplied entries are copied first. A closed replica stays. |
| The same, arbiter | Positions | It stores no data, and the directory has seen the commit of its removal |
| `ReplicaSupervisor.prepareFiles`, `resumeDeletions` | The remainder of a deleted replica, or the files of a shard's ID before its creation | The tombstone of a deletion above, or this process's incarnation among the initial voters of a shard that the node has never reported |
| `Follower.acceptEntries` | A conflicting suffix | An elected leader lacks it, so it is uncommitted. After a missed recovery, or a missed timeline that needed all voters, it is copied first. |
| `ReplicaContext.installCheckpoint` | The log and the old checkpoint | The durable new checkpoint has a later committed position. The suffix is copied as above. |
| `ReplicaContext.alignLogWithCheckpoint` | A log that does not continue the checkpoint | The checkpoint supersedes it. A log without its checkpoint waits for a leader of the same history. |
| `ReplicaContext.forceVerification` | A log without its checkpoint | None, since the operator accepts a loss. The entries are copied first. |
| `AbandonedFiles.abandonFiles` | Nothing | It renames |
| `RaftReplica.compactLog`, `RetainedLog`, `SpareFiles`, `ConversionFile` | Old segments | The replica's own durable checkpoint covers them |
| `CheckpointedShardStore`, `Recovery`, `SharedFile` | Replaced and unfinished checkpoint files, and expired results | A durable manifest that does not name them. The files of a damaged checkpoint stay until there is a new one. |
| `LogRecovery.sealLastSegment` | A torn last group | No later group exists, and `durable-end` does not cover it, so it was never acknowledged |
| `LogRecovery`, after a wrong checksum | The log after the damage | **None.** No replica can apply entries that follow a gap. The replica gives up its directory ID, and counts as one bad disk of the fault model. |

A copy of entries is an `abandoned-log-*` file, of [at most 64 MiB](destroyed-nodes.md#kept-suffixes).

## The permit for an unreadable replica
The closed replica cannot tell what it holds, so it needs a statement about everything that it can have acknowledged.

| Option (reasoned; only the last was built) | Verdict |
|---|---|
| Wait until heartbeats show a higher commit index | An idle shard commits nothing, and a frame can be older than the replica's last acknowledgement |
| Answer as an empty follower whose files were removed, which needs no new frame | The leader registers that process, which excludes the intact directory before any proof exists |
| The leader sends a `DiscardPermit` to each silent follower | Nothing shows that a permit is recent |
| Always rename | The shard still loses its second copy, and the disk needs twice the space |
| **A request with a random ID, for which the leader appends an empty entry** | Its commit proves at once that the leader is current, that the others have the whole log, and that their fsyncs complete |

The two frames need cluster version 3. Before that, an unreadable replica keeps its files until the errors end, the controller replaces it, or an operator empties it.

## The simulator's check
`CopyChecker.checkDestruction` runs in every simulation when a replica empties its directory, is deleted, drops its memory or has discarded its checkpoint. It counts
the other nodes that have fsynced the replica's last commit. Random faults last at most 2 s, so `CopyDestructionTest` has seeds of its own, with hung fsyncs and
read errors of about a minute. With a permit that the leader grants unconditionally, that check fails them.
