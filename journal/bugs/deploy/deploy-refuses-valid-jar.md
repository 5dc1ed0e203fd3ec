# `deploy` refused a valid jar, and a repeated `restore` left HTTP on the wrong application

**Found by** independent testing of backups and of functions, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore or an upgrade, even the running jar "changes the home partition" | The check compared every retained version, also the one that the empty cluster was created with | It compares only the running version; retries no longer depend on it |
| `--allow-missing-classes` refused a class that extends a missing one | Loading initializes every reachable class | It skips those that need a missing class, except the application's own |
| After a `restore` that was interrupted before its last deploy step, the repetition left the front ends on the bundled application | It skipped the deploy if the shards had the jar | It skips it only if all three releases are equal |

**Cost.** A jar that is configured, and not deployed, now also loads with such a class, and fails only the calls that use it.

**Tests.** `BackupCommandTest.completesInterruptedInstallationAndThenAcceptsRunningJar`,
`ApplicationChangeTest.deploysJarWhoseUnusedClassExtendsMissingClass`.
