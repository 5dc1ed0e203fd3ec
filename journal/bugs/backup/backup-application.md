# A backup had the wrong schema or an empty jar part, or failed for a lost jar

**Found by** independent testing of backups, and a code review, by models.

| Symptom | Cause | Fix |
|---|---|---|
| A backup during the first deploy had the new jar and only the old schema | Without a deployed jar, it took the history's latest entry, which it read later | It takes the version that the nodes report as configured |
| A backup could have an older jar than its rows (from the review, not reproduced) | One answer from a sample of nodes chose the deployment | It reads the newest cluster state of all nodes |
| A backup could store an empty part | A truncated response reads as a short 200 | `fetchPart` checks the digest, and asks the next node |
| `backup` and `deploy` failed once every disk had been replaced after a deploy | A node stored the jar of `--application` only while it ran it | It stores that jar whenever the history names it |

**Cost.** The commands survey the nodes first, which waits for an unresponsive one.

**Tests.** `RetainedVersionsTest.archivesJarAndSchemaOfOneDeploymentDuringFirstDeploy`; `ApplicationDistributionTest`:
`refusesTruncatedPart` and `storesConfiguredJarOnNodeThatIsEmptiedAfterDeploy`.
