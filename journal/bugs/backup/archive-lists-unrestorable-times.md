# The archive listed times that could not be restored

**Found by** a model's independent test of the archive, and for the emptied directory by reading. `status` listed a time after a truncated object. A damaged last
checkpoint failed every earlier time. A deleted jar was never written again. A worker whose directory was emptied or unmounted wrote on, and `--check` and the metric passed.

**Cause.** Readers and the worker trusted the catalog, and read only a slice's last object and its checkpoint.

**Fix.** Readers verify the objects first, and divide each chain at the damage. A piece is what the archive would be if the worker had stopped before the object, or if the earlier
bases had been pruned, so cuts need no new rule. The worker verifies in the background. It writes the running jar again, takes a new base, and reports 0 as the metric until then.
It writes an object only after it has seen the predecessor, and exits if the archive stays absent for 30 s.

| Option | Why not |
|---|---|
| `status` reads everything | A week has 1.2 million objects per slice, and `status` is the first step after a disaster. So it lists all, reads the newest, and says whether it has read all. |
| Damage in the catalog | A new format. The marker objects under `slice-I/damaged` are hints that readers check again, and 0.4.0 ignores them. |
| A starting worker deletes a damaged end by itself | Another worker can be writing after it. The worker exits and names the object. |

**Cost.** `status` and `backup --archive` make a listing per 1,000 objects and per base, and read up to about 1 GiB. A worker makes up to about 25 more requests a second, and reads
up to 3 MiB of them. Damage inside an old object of a large archive can stay unknown for days, unless `--verify-all` is given.

**Tests.** `ArchiveFaultTest.listsOnlyRestorableTimesWhicheverObjectIsDamaged`, `restoresEarlierTimesWithoutTheLastCheckpoint`, `reportsNoTimeUntilItHasRepairedTheLatest` and
`writesNothingToAnUnmountedStoreAndContinuesWithoutAGap`; `RunningCommandsTest.workerExitsIfItsDirectoryStaysEmpty`.
