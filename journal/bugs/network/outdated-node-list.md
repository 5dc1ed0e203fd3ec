# Commands and a memory limit kept an outdated list of nodes

**Found by** a model's review of the code, and by reading every use of the cluster file for the same mistake.

| Symptom | Cause | Fix |
|---|---|---|
| `renew-certificates` silently skipped a node that was added with another copy of the cluster file | It read only the file | It asks the cluster. If no node answers, as after an expiry, it uses the file and names the nodes. |
| `remove-node` failed after removing the last node that a file listed | The file would have been empty | It then writes the current nodes |
| A survey through a removed node missed the newest nodes | It fetched the cluster state once, before it asked the nodes of that state | It repeats while those report a newer state |
| A node that had lost replicas refused growth below the size at which the controller relieves a shard | A replica's limit was fixed by the replica count of `init` | The limit is at least the share that the controller assumes |

A replica's limit never falls below the initial one, since a repair's fourth replica would otherwise make the other three refuse growth.

**Cost.** `renew-certificates` waits a few seconds for unresponsive nodes.

**Tests.** `OutdatedClusterFileTest` and `RowMemoryShareTest`.
