# Where an erasure bound conflicts with another promise

**Found by** models' independent tests of erasure. Deleted values outlived their [bounds](../../../docs/operate/import.md#how-long-deleted-values-remain).

**Fixed.** The archive renewed a base exactly at the bound, so the copy and the pruning ended after it. A worker's wrong clock added a further interval. Bases now follow each other after an eighth of the retention period,
or a sixteenth if the clocks differ by over a minute. An idle shard above 2.3 GiB gets that many more bases. The test is `BackupErasureTest.archiveDeletesValueWithinItsRetentionAndASeventh`.

**No fix keeps both promises** in these cases. Each prefers the data, except the first.

| Case | Why |
|---|---|
| `maxLogAgeMs` is below `resultRetentionMs` | Delete a row just after its range has moved. The former owner must erase its copy after the first period, and keep it for `recover` through the second. The new owner's deletion is what `recover` may have lost, and the former owner never learns of it. |
| An expired result | A retry must get it until the end of `resultRetentionMs`, so no deletion can start earlier, and a deletion takes time. The delay could be shorter than 1% and 10 s, but every halving doubles the copying of result files. |
| A borrower's outage | A current consumer must get the withheld changes when the borrower returns, however late, and they include the deleted value. |
| A replica's downtime without a leader | A long downtime and a clock that has stepped ahead look the same to it. One requires the deletion, and the other forbids it. |
| A stopped slice of an archive | The last restorable time has every value that was deleted since. The later log could go, but a slice's objects have no gaps, and a returning worker needs them to close the gap in the times. |

**Not attempted.** A worker whose clock is wrong by over a minute records no spare period, so a stopped spare shard retains the archive's log.

**Tests.** Those of `ErasureScenarioTest`, `ArchiveDisasterTest` and `ArchiveShardLifecycleTest` that are expected to fail.
