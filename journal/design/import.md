# Import

## Problem
There was `export` but no `import`. In a user's trial, a migration took 90 lines against the bulk functions, which were barely documented.

## Options
Only the chosen ones were built. The others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| How rows reach a shard | `restore`'s frames | They need a frozen, empty shard, and know nothing of loans or the row cache. |
| | **A bulk function in every catalog** | Request IDs, redirects, flow control, the feed and the admin check all exist. It is outside the schema, so no stored format changes. |
| Rows that are lent or have moved | Sort by hash, and halve a call on `TOO_LARGE` | The plan. A bulk call waits for its lent rows and runs again. During a sale, other rows of its 1,024 are lent by then, so it can starve, and over 64 fail it. |
| | **Wait only for the first row, and return the indexes of the absent ones** | Every call makes progress, and the command needs neither a sort nor a current directory. One execution defers all the rows of a key or none, which keeps their order. |
| Where rows are parsed | On the leader | It would take the executor from sales. |
| | **In the command, through the row's constructor** | A row that a function could not decode never gets in. |
| Identical rows | Compare the stored bytes | A row stored before a deploy appended a field would conflict with its own export, and the row cache can be newer. |
| | **Decode the stored row, and encode it again** | It costs only where the key exists. |
| CSV | Split the file at line ends, and parse in parallel | A quote inside an unquoted cell defeats counting quotes. |
| | **One thread splits cells with Jackson, and others rewrite them as JSON** | Both formats share one validation. Jackson tells `""` from an empty cell, which PostgreSQL's NULL needs. |

## Traps
- A malformed `@OpaqueId` parses as 0, so that functions treat it as unknown. Decimal order IDs from another database would all have become key 0, and
  with `replace` one row. `RecordJson.parseRow` refuses them.
- A strict decoder fails a whole buffer ahead of the parser, and so cannot name the line. Undecodable bytes become an unpaired surrogate instead.
- A nested JSON cell is parsed alone first. Otherwise `[1],"price":2` would set another field.

## Measurements
All on four cores of a shared machine, which the command and the nodes divided, without warm-up. Each is one run.

| Run | Result |
|---|---|
| 3 million orders, 429 MB of JSON Lines, into one node with two shards | 6.0 s after the command had connected, 71 MB/s; 7.4 s under a profiler. The export equalled the input. |
| The same rows again as 177 MB of CSV, all identical | 6.3 s |
| 1 million orders of one event, into three replicas | 8.4 s. One partition has one pending call. |
| 200,000 lines for the 2,000 wallets of a running `churn` at 3,000 attempts/s, with `skip`; then `delete-partition` of 500,000 orders | 1.6 s and under 6 s. The audit passed. The cores were saturated, so the latencies say nothing. |

The command took half its 16 s of CPU time to parse and encode, about 2.7 µs a row, and a fifth to compile. No method had over 6%. So 150 MB/s needs
about three cores for parsing.

Once compiled, one thread converted `import.sh`'s orders at these rates, in three alternating runs. The changes were to parse a CSV array of numbers once instead of twice, and an opaque ID in one pass.

| CPU time per row, in ns | Reading, which is serial | Converting, before | Converting, after |
|---|---|---|---|
| JSON Lines, 149 bytes | 67 to 88 | 1,171; 1,189; 1,310 | 892; 897; 935 |
| CSV, 65 bytes | 190 to 339 | 1,663; 1,877; 2,943 | 1,237; 1,650; 1,748 |

So a row costs about the same in both formats, and CSV's rate in bytes is lower mostly because its rows are shorter: 150 MB/s of it are 2.3 million rows/s.

On an idle 32-core machine with eight nodes and three replicas, a27e94b8 ran `import.sh 5000000` twice:

| | After connecting | With the command's start of about 2.3 s |
|---|---|---|
| JSON Lines | 3.8 and 3.5 s, about 195 and 210 MB/s | 121 and 129 MB/s |
| CSV | 6.2 and 5.7 s, about 52 and 57 MB/s | 37 and 40 MB/s |

**CSV misses the target.** The same nodes took 1.4 million rows/s as JSON Lines and 0.9 million as CSV, so the limit is in the command. Even the former rate would be only 90 MB/s of CSV.
The command was not profiled on that machine.

`bench/tasks/migration.sh` imported 2 million fans with string keys in 10.7 s and 5 million orders in 24.4 s, with three replicas and the command on three cores, just after a deploy. It then found every
fan by e-mail address during a sale of 58,824 seats, in 10.1 s. Both exports equalled the inputs.

Of 108 rewritten forms of two samples, two gave other rows without an error. With a space after each delimiter, strings and keys kept it; such files are now trimmed.
With every cell quoted, an optional string is empty instead of null, which is PostgreSQL's rule and stays. A file from PostgreSQL 15's `COPY`, with
NULL, empty strings, line breaks, `NaN` and the lowest `bigint`, gave its rows.

The first version skipped every CSV row of blank cells, as spreadsheets append them. That silently dropped a row whose string ID is `""` or a space. Tables with
such IDs now skip only rows of unquoted empty cells.

It also compared the fields that only a later version knows, and dropped them with `replace`. So after a rollback, a table conflicted with its own export.
They are now ignored and kept, as by a function's put. An export from before an appended field could not be loaded at all, which `--application` solves.
