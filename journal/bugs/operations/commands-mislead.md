# Commands that accepted the impossible, or named a false cause

**Found by** models' independent tests and reviews of the operator's tools. The demo's figure was seen in plain use.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `add-node` accepted a node that could never start | Only the main ports were compared | It compares the HTTP ports too | `CommandLineTest` |
| `prepare-stop` waited until its timeout with one or two replicas | No majority remains without the node | It fails at once, and says so | `CommandLineTest` |
| `remove-node` failed with "no leader that answers", and the node was removed later | The message omitted the unknown outcome | It says that the command can still take effect | `CommandSenderTest` |
| `call` advised a retry after `REQUEST_ID_CONFLICT` or `PERMISSION_DENIED` | Only the outcome selected the advice | The error code does too | `CommandLineTest` |
| `status` named a removed scheduled function by its hash | The message ignored the history | It names the function and the remedy | `ScheduledCallRetryTest` |
| After `isolate event:007`, the partition's load was never found | Leaders report `event:7` | `Isolation` drops leading zeros | `SalePolicyTest` |
| The console listed `storeChange` among the functions | It summed all shards | It omits the directory | `ConsoleSnapshotTest` |
| A `nodeSecret` that was copied into `nodeSecrets` stayed valid after its removal from the list | The old key counted as the first entry again | A node refuses the copy, as release 0.4.0 did | `TokenLifecycleTest`, which had asserted that a copy is accepted |
| `local start` would take a kernel thread for a node | Neither it nor an exiting process has a command line | It reads the process's flags | `NodeProcessTest` |
| A node could not use a data directory within one that it can only traverse | Syncing the parent needs read permission | It skips a parent that it can neither read nor write | `UnreadableParentTest` |
| `demo` reported the 4 s after its sellout as a wallet shard's outage | The gap ran until the end of the load | It ends at the last order, if only results follow | `ReportBuilderTest` |
| The repair procedure of archive.md would list rows as deleted after a failed export | A process substitution hides the exit code | The procedure writes files first | None |
