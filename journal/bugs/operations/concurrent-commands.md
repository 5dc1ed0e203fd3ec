# Commands failed when they were repeated or ran at once

**Found** by independent testing of operators' tools and by a review of the code, both by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two `local start` commands left nodes that `local stop` did not stop | The second process overwrote `node.pid`, and exited | `ClusterDirectoryLock` | `DuplicateNodeStartTest` |
| One of two concurrent changes of `cluster.json` was lost | No lock | The same | `RepeatedAddNodeTest` |
| An interrupted `add-node` failed at each repetition | It required an empty node directory, and wrote `client.json` last | It overwrites that node's files, and writes `cluster.json` last | `RepeatedAddNodeTest` |
| `local start` waited for 3 minutes during an unfinished restore, and then stopped the nodes | It waited for health, which only the restore brings | It fails at once, names the restore, and leaves the nodes running | `UnfinishedRestoreStartTest` |

**Cost.** A cluster's directory has an empty file `.lock`.
