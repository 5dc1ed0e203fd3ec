# `import` stored other values for three kinds of cells, and refused three common ones

**Found by** models' independent tests with files from PostgreSQL and MySQL.

| Input | What happened | Cause | Now |
|---|---|---|---|
| MySQL's `\N` after a quoted cell | Stored as text | `AmbiguityCheck` ended once the file could only be CSV | Refused without `--format`, unless the file has had an empty cell for null |
| `psql -A` with a cell in quotes | The quotes were lost | Only tabs counted as a delimiter of unquoted files | Vertical bars count too |
| A decimal ID of 16 digits, as order-sync stores them after a recovery | Stored as another ID | It is also valid hexadecimal text | Refused in CSV, unless an earlier ID of its column can only be hexadecimal |
| Base64 with line breaks, `{NaN,1}`, a `sep=;` line | Refused | Not parsed | Accepted |

The first version refused every unquoted `\N`. `ExactImportTest` failed, because PostgreSQL's CSV writes that text without quotes.

JSON Lines still accepts a quoted ID of 16 decimal digits, since `export` can write one. order-sync keeps its `bigint` columns and its idempotency keys, because other keys would repeat confirmations. Its schema names the conversion.

**Cost.** Some files with vertical bars now need `--format`. A hexadecimal first ID without a letter or a leading zero needs the prefix `0x`. Transaction IDs have a leading zero until the eighth restore.

**Test.** `RowSourceTest`. One of its cases had asserted that `\N` is text after a quote; it now does so for a quoted `\N` and another escape.
