# `recover` left a shard without a leader

**Found by** independent testing of the operator's tools, by a model, and by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| One node was down, one lagged, and the third had a checkpoint but no log. The command failed after 30 s, also when repeated. | The third replica could not lead without its checkpoint's end, and refused its vote to the shorter log. | A replica reports that end (`missingPosition`). If no running replica has it, `recover` says so, and the replica renames its files and reopens empty (`AbandonedFiles`). |
| A copy from before two repairs could not be recovered. | Most voters of its log no longer hosted the shard. | If the directory has completed a later change, and the logged voters have no running majority, `status` and `recover` use the directory's voters. |
| After a lost recovery whose epoch was ahead of the clocks, the shard needed a second command. | The new epoch was below the lost one, so its peers reported a conflict. | The command passes that epoch itself. |
| Two replicas were empty and the third was stopped. The command failed after 30 s. | No replica had a configuration. | It changes nothing, and names the node to start. |

Letting the replica without a log vote as an empty one was the first idea. It would then refuse the winner, whose history lacks
its checkpoint, so it has to become empty anyway. Its files are kept because they can be the last copy of some rows.

## Found while reading
- **A damaged replica with the most recent log was forced last**, so two older copies could win. The most recent log is now always
  forced. A replica whose log does not continue its checkpoint reports the checkpoint's position.
- **An interrupted command left a replica forced.** With the majority that a second command selects, it could form a quorum without the
  most recent log. That log is now forced first, and each command cancels earlier orders. An order that is never followed by a second
  command lasts until a leader verifies the replica or its process ends.
- **A node on the previous release counted as stopped**, although it runs with its data. The command now refuses its shards.

## Not changed
A recovered shard still waits for a leader of every other shard, and a recovered directory for every node. Only they can know of a
range or an ID that the survivor has lost. `recover` and `status` name them.

## Cost
The abandoned files take disk space until the operator deletes them.

## Tests
`LostLogRecoveryTest.electsLaggingReplicaIfTheOtherLacksItsCheckpointEnd`, `ForcedElectionTest` and `RecoverCommandTest`.
