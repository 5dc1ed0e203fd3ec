# A suspended `restore` replaced a newer jar

**Found by** a review of the code, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A `restore` was suspended, a second one finished, and a newer jar was deployed. The first then reinstalled the backup's jar on the live cluster. | It checked the shards only before it read the deployment | Each step reads the deployment, checks that no shard has resumed, and changes only that revision |
| A `restore` that began while another was resuming the shards failed with "have data" | It cancelled the restore of the shards without a chunk, which then served without the backup's counters and time bounds | It finishes the restore |

Shards refuse the chunks of a finished restore, so no row was affected; [a moved range](restore-loads-former-owners.md) did lose rows. A resumed command can still add the backup's shards and
isolations, or announce its earlier versions, as the other one has.

**Cost.** One more request to each shard for each step of the installation.

**Tests.** `BackupCommandTest.keepsNewerJarWhenASuspendedRestoreResumes`, `RestoreScenarioTest.finishesConcurrentRestoreThatHasResumedSomeShards`.
