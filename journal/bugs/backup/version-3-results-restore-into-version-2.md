# Results of cluster version 3 were restored into release 0.4.0

**Found by** a model's independent test of request outcomes. The restore succeeded, and all 200 retries got `REQUEST_ID_CONFLICT`.

**Cause.** Version 3 changed the stored results, but no backup or archive said so, and `restore` compared no version.

**Fix.** A manifest, or a block of an archive, has format 4 if it covers such a result. 0.4.0 refuses that format when it verifies the backup. Before it restores into a cluster below version 3,
this release searches the backup for such results, and refuses if it has any.

The content decides, and not the source's version. So no finalization can race with a backup, and a cut from before it still restores into 0.4.0.

**What remains.** A `backup` command or worker of 0.4.0 that runs against a finalized cluster marks nothing, so only this release's `restore` refuses its output.

**Cost.** A restore into an unfinalized cluster reads the backup once more.

**Test.** `BackupVersionTest`.
