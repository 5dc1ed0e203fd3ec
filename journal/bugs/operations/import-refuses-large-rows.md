# `import` refused a line that `export` wrote, and failed on large stored rows

**Found by** a model's independent test of `import`.

| Trigger | Cause | Fix |
|---|---|---|
| A row of 50 KB whose JSON has 2.3 MB | A chunk of 2 MiB was also the limit of a line. | A chunk doubles for one long line, up to 64 MiB. That is 1 KiB of names for each byte of the largest row. |
| Short lines for 1,024 stored rows of 20 KB | A call was bounded by the file's bytes, and decoded up to 64 MiB of stored rows. | After 160 KiB of stored rows, it defers the others, as it does lent ones. |

**Test.** `RowSourceTest.readsALineThatExceedsAChunk`, `SystemFunctionsTest.defersRowsAfterReadingManyStoredBytes`. `countsLinesAcrossChunks` asserted the old limit, and now asserts the new one.
