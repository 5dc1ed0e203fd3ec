# An independent check of loans from several owners, arbiters and the schema lineage

A model that had written none of them read these mechanisms, and ran real processes in network namespaces, on four cores of a loaded machine. The nodes used only the
first-tier compiler. Each scenario ran once, on e62a574f or later.

## Method
Each call reads or increments up to 61 versioned rows, most of them free, on several shards. Some calls have predictable keys, insert by transaction ID, scan, select a row by another's value, or
reject. Calls with an unknown outcome are retried or cancelled. The checker requires one writer for each version, no value of an unapplied call, and no cycle of dependencies and real time. It also checks increasing
IDs, equal results of retries, the final rows, and that each backup is a closed cut with all earlier acknowledgements. A planted stale read was reported.

| Scenario | Calls, thousands | Backups checked |
|---|---|---|
| Pauses of 50 to 270 ms, around the hold timeouts | 108 | 1 |
| Those, kills, partitions and continuous isolations | 306 | 3 |
| Rows of up to 60 KB in heaps of 256 MiB | 35 | |
| 36 shards, which share the 32 return buffers | 136 | 3 |
| Relays, 40 clients, packet loss, repairs and deploys | 138 | |
| Contended rows without early grants; emptied, restored and damaged disks; added and removed nodes | 145 | |
| Three zones, one lost: survivors restarted, restored or destroyed, and the zone returning during a survivor's pause | 103 | 9 |
| Five replicas, two nodes lost: survivors restarted, emptied, restored or destroyed | 126 | 9 |
| Five replicas, `arbiterDelayMs=300`, random faults and deploys | 118 | 5 |
| A starved node, with 6 handovers, beside kills and pauses | 420 | |

No history had a violation. The zone that failed repeatedly was avoided. A backup of a cluster with arbiters was also restored into one that had lost a zone, and its rows were equal.

## A commit that only the demoted replica shares
The leader P committed with the demoted R and the arbiter A, while Q was cut off. Except in the first row, all nodes were then killed.

| Then | Result |
|---|---|
| P is killed and emptied | The commit is served |
| P is declared destroyed; or A and R are | The commit is served |
| P is empty, and `--accept-data-loss` runs | The commit is served |
| P and R are declared destroyed | Refused. `--accept-data-loss` resumes without the commit, and the cluster becomes healthy. |
| P is restored from a copy, and R is down | Nothing is served until R returns. **`status` said "electing a leader"**, and now names R (`ArbiterStatusTest`). |
| P is restored, and A is declared destroyed | The commit was served, but P and Q could have won the election: two of three voters are affected. |

[The safety argument](../design/arbiters.md#why-this-is-safe) holds by this reading. An arbiter can have an entry from an earlier leader whose copies were since overwritten, but only an entry of the current
term commits by count, and rule 2 covers that one. The fault model in the manual did not say that arbiters count among the voters, and now does.

## A lost deploy
The directory's three nodes returned to copies, while an isolated shard kept rows of the lost jar. `deploy` refused a conflicting jar, and a replaced `application.jar` was
staged but did not run while that shard was down. The lost jar returned with its nodes. So the conflict that a returning front end could encode wrongly was not reached.

## Bugs
- [A negated `long` kept its fingerprint](../bugs/requests/fingerprint-of-negated-word.md).
- [One shard's outage blocked the loans of a healthy owner](../bugs/loans/earlier-waiters-block-healthy-owner.md).

## Not covered
Power loss, wrong clocks, full disks, HTTP and TypeScript under load, and more than 7,000 calls/s. No counter showed how often the loan cycle was active.
