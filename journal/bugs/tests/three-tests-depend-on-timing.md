# Three tests failed on a loaded machine

**Found by** runs of the full test suite at a load average of 60 to 110. No assertion changed.

| Test | Cause | Fix |
|---|---|---|
| `ScenarioCommandTest` | Its only second without a fault was the first, in which cold nodes had paid no order, so the p99 was not measured | Five such seconds precede the fault |
| `RollingUpgradeTest` | `onExit` of a process that had long ended waited for another process with the same ID | Only live processes are awaited, in two other test classes too |
| `change-feed.test.ts` | A feed that lasted a second asked the mock for the node list, which it parsed as a feed request | The mock answers 404 |
