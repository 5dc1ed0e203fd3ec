# Rollback, tokens, settings, readiness and shared shards under faults

A model that wrote none of these mechanisms tested them for 30 minutes, on unchanged servers with one network namespace each. All shared four cores of a busy machine.
No run lost a confirmed write or gave a wrong result.

| Run | Faults and commands | Check | Size |
|---|---|---|---|
| 14 partitions isolated with rates that two of them exceed, on 6 and on 7 nodes with relays | 54 kills, pauses, stalls, partitions and resets; `isolate --undo`; in one run settings and backups | The history of reads and writes over lent rows, and two backups' cuts | 320,781 calls |
| Rows of up to 20 KB and no checkpoint, so that restarts replay the log | 10 rounds of restarts; five changes of settings | The same history check. Nothing showed whether a replaying leader handed over. | 32,355 calls |
| Transfers with declared and computed homes, and a scheduled call each | `deploy` with nested `@Since` fields, `function pause`, `deploy --rollback`, isolation and 21 faults | Equal answers to retries and cancellations, one execution, and the balances | 764 requests |
| The same, from b781a51f with open lending epochs | A kill of all nodes, the upgrade with early grants off, a token's rotation and a rolling restart with one emptied node | The same | 3,728 requests |
| A rollback past an enum constant | Watches, the feed, a backup, its restore into a new cluster, and the newer jar again | The results, read by the model | Once |
| A revoked token, a pause and a setting | All five of the directory's nodes emptied, then `recover` | All three remained, and no node accepted the token | Once |

## Finds

| Find | Repeats | Outcome |
|---|---|---|
| An emptied reserved node was [ready before it had its vote](../bugs/operations/ready-before-verification.md) | 3 of 3, and 0 of 3 after the fix | Fixed |
| After the token `application` was revoked or rotated, `export` and `changes` failed although `adminToken` was valid. Their client first connected with `token`, as did those of `import` and `delete-partition`. | 2 of 2 clusters | Fixed; `PrivilegedCommandTest` |
| After a rollback, `export` ended with a stack trace at a withdrawn constant | From the cluster and from a backup | It names the remedy; `UndoDeployTest` |
| After a longer `resultRetentionMs` and a restart, an expired ID with a computed home got `UNAVAILABLE` | 2 of 2, and 0 of 1 with the short retention | [Open](../../README.md#known-issues) |

The last one arises because every shard must confirm such an expiry, and an idle shard has not logged its floor. Logging it at the change would leave
the IDs between two shards' floors. Trusting the other shard would let one wrong clock expire valid IDs everywhere. Both options were only reasoned.

## Other observations

- A backup did not end within 35 s during faults and the moves of 14 partitions. Such a list took over 25 s under faults, and one of 48 took 11.5 s on an idle cluster.
- Lowering `electionTimeoutMs` from 5,000 to 500 caused no election on six idle shards, in three runs.
