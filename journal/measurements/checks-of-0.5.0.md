# Checks of release 0.5.0

068d4bf4 has the release's product code. Not every check ran on it:

| Commit | How the next one's product code differs |
|---|---|
| c08003ac | Two limits on loans were undone |
| ef8c9881 | One advice of `status` names its shard |
| 05e5a939 | A [feed's snapshot](../bugs/feed/snapshot-ends-without-deleted-row.md) stays open beside a withheld deletion |

| Check | Commit | Result |
|---|---|---|
| The history check with `-strict`, all 13 scenarios, seed 41001 | 068d4bf4 | All histories are valid. `faults` and `large_rows` failed the wait for health, through the [known issue](../design/destroyed-nodes.md#a-node-that-was-added-and-never-started) of a node that never started. Both pass with the check's original version, which starts such nodes. |
| The power-loss check, all 10 scenarios | c08003ac | 232 power losses and 100,015 acknowledged writes, with no violation. The control reported its loss. |
| The 258 scripts of known bugs, those of earlier releases included | ef8c9881 and 05e5a939 | 251 passed; their triggers were not examined one by one. Static data, the saturated leader and Kafka's large row fail, and are known issues. Two scripts [outside the fault model](../design/limits-after-a-disaster.md) fail, and two no longer reach their `OutOfMemoryError`, all four as on 0.4.0. |
| `reproductions/found/releases/check-rolling-upgrade`: from 0.4.0 with its clients, under load and faults, with a rollback and `upgrade finalize` | 05e5a939 | 230,803 calls, and the history is valid. It tolerates the three defects that 0.4.0 has. |
| `check-stored-data` beside it: the data and backups of all four releases, and an archive and a feed cursor of 0.4.0 | 05e5a939 | All eight cases passed. |
| `scripts/benchmark churn --duration 20 --fault kill --queue 40000`, one run | 068d4bf4 | No paid order for 84 ms, and 40,616 queued requests were answered 243 ms later. The audit of 6,756,887 answers passed. |
| `bin/hotshard demo`, in a fresh clone and from the release archive | 068d4bf4 | Both audits passed. |

An earlier run of `zones` with that seed, on 29274db9, failed its wait for health: a new replica received no entry for 60 s. Its history was valid. The machine had a load average
above 100, and commits took seconds, which probably explains it. It was not traced further.

## Simulator

The seeds are spread over 14 variants, all but `balancing`. The three with a fixed placement got three times as many as each other.

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| 29274db9 | 7000000 | 15,019 | None |
| 1ac86ed5 | 8000000 | 19,542 | `ticketing 8101585`: [a follower outran its permit](../bugs/replication/open-replica-outruns-its-permit.md). Fixed. |
| 0f360af3 | 9000000 | 7,507 | None |
| b51281bb | 10000000 | 30,849 | `ledger 10302327`: that entry's open case, before cluster version 3 |
| c08003ac | 11000000 | 8,367 | None |
| ef8c9881 | 12000000 | 24,645 | `list-append-control 12203989`: the feed's snapshot above. Fixed. |
| 068d4bf4 | 13000000 | 12,592 | `ticketing 13003083` and `ledger-control 13200791`: the same open case, at cluster versions 1 and 2 |

That is 118,521 seeds, of which 12,592 ran on the release's code. 100,000 take about 55 core-hours.
