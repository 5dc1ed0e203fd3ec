# Cluster-wide settings

**Problem.** Changing `repairDelayMs` before maintenance meant editing and restarting every node. Nothing reported an unequal `resultRetentionMs`, and two
incompatible builds printed the same version. The options were reasoned; only the chosen ones were built.

The overrides are one setting of the directory, changed by compare-and-set. A node merges them into its `node.json`, derives its options as it does at
its start, and passes them down. It applies the cached overrides before any replica opens.

| Option | Verdict |
|---|---|
| Reopen each replica with the new options | Works for every setting, but a replica reloads its rows and becomes unverified, on all nodes at once |
| Read each setting through a shared volatile field | The simulator's nodes would need it too, and the hot path would read it for each call |
| Push the changed values on each replica's thread | Chosen. It needs a setter for each value, so only eleven settings have one. |

⚠ A longer `electionTimeoutMs` does not lengthen the heartbeat interval until the replica is reopened. Otherwise a leader that gets the value first would
look dead to its followers. A shorter one shortens it at once.

⚠ A longer retention lowers no expiry floor, since `RequestExpiry` only raises it.

`relayFramesPerSecond`, `batchIntervalUs`, `helloTimeoutMs` and `controlPollIntervalMs` still need a restart. Several objects derive constants from each.

`status` compares only the values that are configured or have a fixed default. The defaults for memory differ on nearly all real machines, and would hide a real difference.

The release's name includes the protocol and layout versions. A commit hash would differ between compatible builds, and needs Git at build time.

**Test.** `ClusterSettingsTest` observes a retention and a repair delay take effect. It changes the election timeout, but asserts no timing.
On three local processes under HTTP load, the longest call after a leader's SIGSTOP took 0.23 s with `settings set electionTimeoutMs=200`, and 2.07 s with 2,000.
One of two runs that switched between those values had one shard in term 3. No call failed. [A switch could cause that](../bugs/replication/shorter-timeout-causes-election.md).
