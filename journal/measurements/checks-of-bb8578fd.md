# Checks of bb8578fd

| Check | Commit | Result |
|---|---|---|
| The 131 scripts of the known bugs from durability to the manual's contract | 85165075 | 128 passed. Static data, the saturated leader and Kafka's large row with Kafka's defaults fail, and are known issues. Their triggers were not examined one by one. |
| Simulator, 500 new seeds of each of nine variants, from 5100000 | 48461c10 | One failed, by [a defect of the checker](../bugs/tests/copy-check-blames-restored-disk.md). |
| Simulator, 300 new seeds of each of nine variants, from 5300000 | bb8578fd | All passed. |
| The history check with `-strict`, `faults:seed=31001` for 90 s | bb8578fd | 557,878 calls, and the history is valid. |
| The power-loss check: `checkpoints`, `checkpoints_single_node` and `torn_writes`, for 60 s each | bb8578fd | 49 power losses and 32,174 acknowledged writes, with no violation. |

The other scenarios of the last two checks, and most scripts of earlier releases, did not run on these commits.
