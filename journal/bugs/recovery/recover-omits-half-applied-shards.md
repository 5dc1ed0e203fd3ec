# `recover` named no half-applied transaction after a change of leader

**Found by** independent testing of operations, by a model. It was never released.

## How it showed
An event sold 12 seats, its leader failed, and its nodes were then restored from older copies. After `recover`, 12 wallets had paid for
no seat, and the whole output was "Shard 3 serves again". Without the change of leader the shards were named, but the range of IDs began
at 1, and in one of five runs the rows of a shard were missing.

## Causes and fixes
| Cause | Fix |
|---|---|
| An owner's dependency returned to ID 0 in each new term of the borrower, which the report took for "no message received" | The dependency keeps the ID of the last message. IDs increase across terms, so it still stands for the term's first batch. |
| The first lost ID was sought only in the last term, which after a restore is the copies' own | Each term also logs where its IDs start. The first lost ID follows the last term that began before the owner's ID. If that term contains the ID, the owner is not named. |
| The command printed as soon as the shard served | It waits up to 15 s until the shard has compared its history with all others, and they have listed their rows (`LossReport`) |
| While the other shards had no leader, it named nothing and exited with 0, as independent testing of this fix showed | It says that the list is incomplete, and names the log line that has the rest (`ForcedElectionTest`) |

## Cost and limits
One more small row for each term. Terms of an earlier release have no start, so an owner whose last message is from such a term can be named
needlessly. If the clocks of a lost term were ahead, a term of the restored copies can have the same IDs, and hide some or all of the lost ones.

## Tests
`LostCommitReportTest.namesOnlyLostTransactionsAfterRestoreFromCopies` fails without the first two fixes.
`namesNoShardWhoseTransactionsAreAllKept` checks that there is no false alarm. The wait has no test of its own.
