# A manual by task

## Problem

`docs/` had 47,000 words in 23 pages, and each fix had appended a sentence. Its page on operations mixed installation, runbooks, settings and the controller's constants in 9,185 words.
Terms were used before they were defined, as in "a node that has a quarter of a crowd itself". The goal was at most 28,000 words without losing a limit.

## Options

| Option | Result |
|---|---|
| Shorten each page | Not tried. Compression had produced the unreadable sentences, and a plain sentence is longer than a dense one. |
| Delete the thresholds | Rejected. An operator who asks why a leader moved needs them, and they are spread over many classes. |
| Sort the text by its reader | Chosen. |

Users get one page per task, a reference, and one page that defines the terms. Thresholds and class names went to the README of their module, the guides to the benchmark and the simulator
beside their code, and past runs to [one journal entry](../measurements/figures-before-0.4.0.md). `docs/` then had about 26,000 words. Most of that reduction is relocation: the two guides
alone were 9,500 words, and they moved nearly unchanged. Tables of options that only repeated `--help` or the Javadoc were deleted, and the changelog's list of fixes in 0.3.0 became a summary.

## Checks

- A script listed every identifier and every quantity with a unit that the old pages had and no new page has. It found no lost quantity. The identifiers were mostly signatures and options
  that the Javadoc and `--help` have. Reading the two texts side by side found about a dozen dropped statements, which the script cannot see. They were restored.
- A second script checked that each class, method and setting that a page names occurs in the source, and that each exported metric is listed.
- `scripts/check-docs` now covers the modules' READMEs, and the pages that source files, alert rules and the systemd unit name.
- The procedures ran on processes of the release archive, with TLS and without warm-ups: installation in three zones, tokens, settings, a new node secret and certificates with three rolling restarts,
  adding, removing and emptying a node, `isolate`, backup, archive, restore, import, a rollback, the TypeScript client, and both kinds of `recover`. systemd and S3 were not used.

## What the checks found

| Find | Change |
|---|---|
| `status` calls replicas "empty, damaged or outdated" whether they are a minority or a majority, but the table of symptoms offered only `--destroyed-nodes` | The row gives both cases. |
| An empty cluster shows 7 rows per shard, a `VERSION` of 0, and a shard 1000000 | The page on monitoring explains them. |
| `backup --help` asked for the admin token, although the scope `export` suffices | The help text names the scope. |
| The first draft of the performance page quoted one of three series for a backup during a sale, which hid the runs of 145 and 170 ms | It gives the range of all nine. |
| The cost of `String` keys stood under a commit that predates them | It names the commit that recorded it. |
