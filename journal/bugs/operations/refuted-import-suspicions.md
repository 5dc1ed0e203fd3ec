# Refuted suspicions about `import`, `delete-partition` and the commands

| Suspicion | Evidence |
|---|---|
| A wallet with release 0.4.0's negative `refundableCents` refuses deposits | `getMaxCreditCents` takes it for 0. `WalletAmountsTest` deposits into one. |
| `delete-partition` is refused on a full disk while a row is lent | Only until the row returns, and the command retries. `LoanScenarioTest.deletesPartitionOnAFullDiskOnceItsLentRowHasReturned` passed without a change. |
| A successor at an earlier time passes the cursor of `PartitionDeleter` | Read, not run: `Scheduler.encodeCall` raises its time to the present, which is not before the due call that schedules it. Only a successor within the cursor's own millisecond remains possible. |
| `prepare-stop` says that a removed node can stop | That is true: it has no replica. |
| Files as people save them are misread | 161 variants of a CSV file, a JSON Lines file, `node.json` and the cluster file gave the same values or an error that names the cause. The exception is documented: `""` is an empty string, and not null. |
