# String, UUID and byte[] keys

## Problem
Keys were integers only. An application that found a fan by e-mail address or a ticket by barcode hashed the text itself, and kept a list of colliding entries in each row.

## Options
| Option | Verdict |
|---|---|
| Variable-length keys in the store, the log, loans and frames | Not built. It changes every format and every hot path, and gains only alphabetical scans. |
| A digest in the integer key, with the originals as a prefix of the value | Chosen. Existing data opens unchanged, and checkpoints, loans, moves, backups and the archive needed no change. |
| A fast hash instead of SHA-256 | Not built. A digest takes 77 ns in a warm loop, but users choose their e-mail addresses, and could then occupy another's key. |
| Compare the decoded row's key | Rejected. A constructor can change it, and a blind put would fail on a row that this version cannot decode. |
| `Object` overloads for each number of keys | Rejected. `get(table, long, Long)` becomes ambiguous. Varargs are resolved last, so existing sources compile as before. Only `scan`, whose limit is last, has fixed overloads. |

The digest is that of the JSON string, so `locate 'email:"…"'` needs no schema. The directory stores an isolated partition under its digest,
because leaders report load under that name.

A `UUID` beside a second key cannot fill both slots. It is stored as a digest instead of being refused.

## What the design had missed
- **A deletion can merge with a colliding insertion.** A write set or a loan keeps one effect for each integer key. After `delete(a)` and `put(b)`,
  the feed would deliver only `b`, and a consumer would keep `a` for ever. `EffectWriter.deleteCollidingRow` logs the deletion first.
- **An owner can lack a returned row's table** during a deploy. At first it logged what would be the prefix of a deleted row, but could not detect the merge above.
  The schema lineage, which a link announces before its next loan, now lists the tables with original keys. Logging a deletion whenever the guessed prefixes differ
  would have given integer tables false deletions, and holding the return until the owner's deploy would have blocked the link.
- **A scheduled call knew only its partition's hash.** See [shared hashes](../bugs/operations/scheduled-calls-of-shared-hash.md).
- **Colliding partition IDs share one stored partition**, so a scan skips the other's rows before it counts its limit.

## Testing with a real collision
No test hook weakens the digest. A parallel collision search with distinguished points took 110 s on three cores, about 4 billion digests, to find
`26ae7f583b18dc97` and `785ea8e8a1b3d23a`, whose digests both start with `8fcba1a6af696c2b`. Both are valid Base64, so they collide as arrays too.
`KeyCollisionTest` uses them in stored, written, cached and borrowed rows, and `mutations.txt` removes each comparison in turn. The 128 bits of a table's only key cannot be
forced; they pass through the same comparison.

The first version dropped its buffer after reading a large row's prefix. `EffectWriterTest` found the 230 MB that this allocated for 2,000 deletions.

## Speed
These figures are from four cores of a shared 32-core machine with a load average of 20 to 80, so differences below about 10% are noise.

| In a warm loop, for a key of 23 bytes | ns |
|---|---|
| Encoding a key, of which the digest is 77 | 95 |
| Decoding a row with its originals | 19 |
| Encoding its value | 27 |

`KeyCostBenchmark` accesses 100,000 rows of one partition in random order, with the server's JVM options:

| CPU time per access, with the simulator's share | `long` | `long`, and the text in a column | `String` | `UUID` |
|---|---|---|---|---|
| `get` | 788 | 918 | 1,208 | 875 |
| `put` of a row that the call has not read | 866 | 1,036 | 1,427 | 965 |

**The target of 200 ns is missed here.** In three further runs, a `String` key cost 261 to 279 ns more than the integer key with the same text for a `get`, and 366 to 477 ns more for
such a `put`. The key's own code explains about 120 ns. A `UUID` key, which has no digest, shows that 16 random key bytes cost about 80 ns more than 8. The `put` also looks its row up twice. A
`put` that follows a `get` reuses the digest, and could skip that lookup too; that is not built.

Three later runs gave 210 to 341 ns for a `get`, and 364 to 431 for a `put`. The digest's 77 ns and the 80 of the longer key leave about 40 for everything else, so only a faster hash could meet the target for a `get`. That would let users
choose colliding keys. A blind `put` must also look its row up before it writes, to refuse a collision. Nothing was changed.

Integer tables have one more constant test for each access. `scripts/benchmark-executor` could not resolve 2% on these cores. The leader's CPU time per call, against the commit before the change:

| Mix | Ratio in each alternating run | Median |
|---|---|---|
| `churn` | 1.06, 1.04, 0.98, and with other changes of that hour 1.04, 0.92, 1.02 | 1.03 |
| `shop-sales` | 0.97, 1.12, 0.99 | 0.99 |

The log's bytes per call were equal, and the leader's allocation differed by at most 4 of 1,045 bytes.

The first version read the store twice for a `get`, once to compare and once to decode, and three times for a `put`. Comparing inside the read, and looking for a
merged deletion only in a write set that has one, cut a `get`'s excess over `long` within the function from about 380 to 300 ns.

My first benchmark timed only the function. That made a string `put` look 30 times slower, because it reads the store at once, whereas an integer `put` pays for the same cache misses when it is applied.
