# Independent fault tests of interval loans

Three real nodes of 69b2f805 ran four shards. Eight home partitions inserted, replaced, deleted and scanned rows of one to three partitions, with 23 key
formulas: two-part, negative, descending and extreme ones, from IDs, times and counters. A checker compared each read, scan and final export with the acknowledged
writes, and each ID with a counter of its home partition. It found no lost, duplicated, phantom or stale row. No node exited, and no linear key lost its ID order.

| Load | Calls |
|---|---|
| No faults, up to 64 rows in a call and 60 kB in a row | 201,163 |
| `hotBorrowerRowsPerSecond=1` with pauses, one-way partitions and one kill | 23,232 |
| `isolate` and `isolate --undo` | 16,136 |
| During a backup, and after its restore | 5,975 |
| After b781a51f was killed under load and upgraded | 7,012 |

## Bugs

Both are [fixed](../bugs/clocks-and-ids/interval-loan-regressions.md).

- **A call whose time selects an existing remote row does not commit.** With 256 rows and the key `getTimeMs() % 256`, two concurrent calls were still
  unfinished after 20 s in three of three runs. They commit if some rows are absent. b781a51f served 516 of 516, in 19 ms on average. The cause is the deletion of planned times.
- **A call keeps its ID needlessly.** With the key `id / 1_000_000`, 263 of 1,326 calls followed a higher ID, and none of 688 on b781a51f, which first tried a new ID.
  With a key that is random among four values, 159 of 849 did (5 of 60 on b781a51f). From the code, the probes mistake that for a dependence on the ID.

## Verdict on the limit of ID order

The [proof](../design/interval-loans.md#what-remains-and-why) holds for a partition that is an injective function of the ID, if a call can borrow only boundedly many
rows and only the engine chooses IDs. As it says, it does not cover hashes or remainders within a partition. Nor does it cover quotients, or dense rows around the keys. Those are limits
of the implementation. The manual's exception describes them correctly, but lacks the random key. Its "ID times a constant" also needs a bound: a large constant overflows in the probe and counts as a hash.

`Result.rejectAndCommit` was only read: the engine treats it exactly as an OK result. Bulk loads, full disks and shards in different ID epochs were not run.
