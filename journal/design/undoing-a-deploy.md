# Rollback, pause and appended nested fields

**Problem.** While a bad jar corrupted wallets, its rollback was refused, because it had appended an enum constant. Nothing could stop the
function meanwhile. And no field could be appended to a row that a result contains. The options below were reasoned; only the chosen ones were built.

## Rollback

The `Deployment` names a rollback target, whose jar the nodes keep. It is set when a release is staged, so a deploy that is stuck in staging is undone too.

| After a rollback, the target is | Verdict |
|---|---|
| The withdrawn release | An operator who repeats an interrupted command would deploy the bad jar again |
| The next older release | A repeated command would go back too far, and nodes would keep many jars |
| None | Chosen |

A missing enum constant is now a removal, like a missing last field. The earlier answer to such a row, `OVERLOADED`, suits the seconds of a deploy, but after a
rollback each caller would retry until its timeout. So a table whose history has a constant that the running version lacks answers `FUNCTION_FAILED`. The change feed
takes its constants from the history, or one such row would stop it.

## Pause

The paused names are a setting of their own. In the `Deployment` they would wait behind the loading of a jar, and conflict with a deploy's phases.
A node gives its replicas a catalog with those names. That reuses the switch of a deploy: parked calls are decoded again, and a refused call is first
looked up, so retries get their results. An unpaused call pays one test of an empty set.

`FUNCTION_PAUSED` is a new code. `OVERLOADED` or `UNAVAILABLE` would make 80,000 calls a second retry until their timeouts, and `FUNCTION_FAILED`
would be stored, and use up the request ID.

With three local processes and six HTTP callers, the last successful call began 0.04 to 0.21 s after a node had received the pause. From the command's start it was 1.3 to 1.8 s
(six runs, on four cores of a busy machine), because the command first starts a JVM and surveys the nodes: `token list` took 1.5 to 1.7 s there.

The shards [log the setting's revision](../bugs/deploy/restored-node-executes-paused-function.md), and a resume
[waits for the node's jar](../bugs/deploy/resume-overtakes-rollback.md).

## Nested records

The encoding has no tags or lengths, and rows, results, scheduled calls and fingerprints of released clusters use it.

| Option | Verdict |
|---|---|
| A length before each nested record | No stored value says which format it has, and a retry's fingerprint would change |
| The server translates by the schema history | Needs no annotation, but each call would have to name its client's schema, and each stored value its writer's |
| `@Since`: each such field is a column after the rest of the value | Chosen. The old encoding is a prefix, so all rules for appended top-level fields apply: defaults, trailing zeros, and kept unknown bytes. |

One column for each field, instead of one section for each revision, makes the check a comparison of two lists' prefixes.

⚠ An older version keeps a row's unknown bytes, but can reorder or shorten the list that they extend. Matching by index would then give one element
another's value. So each value in a row has a checksum of its outermost list element. The innermost is not enough: equal inner records can be in different elements.

Elements that are equal to the older version have equal checksums, and are matched in order. After it had removed the first of two, the second got the first one's value.
No reader can tell which was removed, so the remaining ones now get the defaults, unless all had equal values. An added equal element gets the default and the earlier ones keep
their values, since defaults for all would lose data in the common case of an append. Removing one and adding an equal one leaves the same bytes, so it counts as no change.

`ColumnLayout` converts between the columns and the inline form, so the generated codecs and the JSON transcoders are unchanged, and types without
nested `@Since` pay nothing. The conversion builds a tree, and was not timed. Arguments of such a type are not trimmed at the size limit.

## Changed tests

`SchemaComparisonTest.refusesRollbackThatCouldNotReadEnumInRow` asserted the refusal. Its replacement asserts that the rollback is accepted, and that the index stays reserved.
`DeployRemnantTest.deletesJarOfReplacedVersion` deploys one more jar, since the nodes now keep the previous one.
