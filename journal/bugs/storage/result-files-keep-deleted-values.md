# Result files kept deleted values

**Found by** a model's review of the code, and a model's independent test of the archive.

**How it showed.** A partition was isolated and deleted. Its rows stayed in the former owner's result files for `resultRetentionMs`, although no call had returned them. On a shard with few writes,
an expired result stayed until its generation was full and the last result in it had expired. An [aborted move](../loans/aborted-moves-multiply-results.md) left its results on the destination.

**Cause.** Results left the disk only by whole files, and an image of a moved range is stored as results.

**Fix.** Each replica rewrites the files that have obsolete results, and publishes its checkpoint's manifest with the copies (`ResultFilePurger`). An open generation with such results is sealed. Obsolete are:

- results that have been expired for 1% of the retention;
- the parts of an abandoned image. The leader abandons an image after `maxLogAgeMs`, in a phase that release 0.4.0 knows too;
- the results of a range that began to arrive, has never belonged to the shard, and is not arriving now.

The last two follow from the shard's committed rows (`ObsoleteResults`), so no format changes.

| Alternative | Why not |
|---|---|
| Seal a generation once its timestamps span too long | IDs with old timestamps would produce many tiny files, and existing files would stay. |
| Give an image's parts an earlier timestamp | It would ignore a later change of the settings, and the images that exist. |

**Cost.** An image is available to `recover` for the shorter of `resultRetentionMs` and `maxLogAgeMs`; the defaults are equal. A replica reads and writes about 4 MiB a second while files are due. A shard with an aborted arrival
reads its result files once more after each opening.

**Limit.** A move that is aborted on its way back to a former owner leaves its results until they expire, which is their bound. That shard can need its earlier results for an image.

**Tests.** `ErasureScenarioTest`, above all `erasesValueAfterLoanAbortedMoveMoveRollbackAndRepair`, and `UnfinishedIsolationTest.deletesCopiedResultsOfCancelledMove`.
