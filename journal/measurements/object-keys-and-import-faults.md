# String keys and import under faults

Checkers that share no code with the product found no lost or wrong row on real processes. Directed tests found six defects in `import` and
`delete-partition`. All processes shared four cores, and each test ran once.

## Method

Keys mixed quotes, backslashes, line breaks, delimiters, control characters, byte order marks and emoji, and included empty and 255-byte values.
Calls went over HTTP, and a model in Python computed the expected rows.

| Test | Size | Differences |
|---|---|---|
| Import as JSON Lines and as CSV with three delimiters, quoted by PostgreSQL's rules; then `export`, its import, and a feed's snapshot | 16,000 rows of 13 fields | 0 |
| Transfers between lendable rows with string keys, beside a killed and repeated import with `replace`, two isolations, a deploy and a rollback. Compared: `export`, the feed, a backup, an archive's cut and its restore, also after `delete-partition` | 4 nodes, 2 kills, 3 pauses, 5,160 transfers, 300,000 lines | 0 |
| Import with `skip` into six rows that transfers keep borrowing | 30,000 lines, 4,865 transfers | 0 |
| Random transactions of `get`, `put`, `delete` and `scan` with colliding partition IDs and keys, compared with each result and with the feed | 4,815 transactions | 0 |
| `delete-partition` of partitions whose scheduled calls reschedule themselves | 3 partitions of 3,001 calls | 0 |
| Malformed and unusual files | 14 | Each invalid one was refused with its line number. |

## Defects

| Defect | Cause | State |
|---|---|---|
| A CSV row whose only cell was `""` or a space was dropped without an error. | It counted as an empty row. | Fixed |
| After a rollback, a table conflicted with its own export. | The comparison included the withdrawn version's fields. | Fixed |
| After that fix, a file of the withdrawn version conflicted with identical rows. | The comparison never included them. | Fixed: either form is identical, and so are the defaults of fields that the stored row lacks. |
| An export from before an appended field could not be imported. | Only the running version parsed it. | Fixed by `import --application` |
| `export --partition` and `delete-partition` refused a digest, which the manual allowed. | A numeric string without quotes would otherwise report an erasure of no rows. | The manual is corrected. |
| `delete-partition` deletes the scheduled calls of a colliding partition ID. | A scheduled call stores only its partition's hash. | [Fixed](../bugs/operations/scheduled-calls-of-shared-hash.md) |

## Not tested

Network partitions, the Java and TypeScript clients with such keys, files that a spreadsheet has written, and an import into a full shard.
