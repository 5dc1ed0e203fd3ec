# Call states, and the stages of the executor

**Problem.** A call's stage was spread over `waiting`, `isCompared`, `hasWaitedForLock`, `isPredicted` and `isDequeued`, in four
classes. Nothing checked that a call was answered once. `Executor` had 519 lines and 36 fields, and its main method 12 exits.

**Design.** `CallState` lists the transitions, and `Call.transitionTo` throws on any other.

| Former flag | Now |
|---|---|
| `waiting` | `hasWaited()`. There are two final states, because only an object that never waited is reused. |
| `isPredicted` | `AWAITING_PREDICTED_ROWS` |
| `hasWaitedForLock` | `AWAITING_LOCK`, then `RESUMED_AFTER_LOCK` for one execution |
| `isDequeued` | Any state but `QUEUED` |
| `isCompared` | None: each wait continues at the step after it, not at the start |

`Executor` only connects `CallIntake`, `CallAdmission`, `ClientCallRunner`, `ClientCallParker` and `CallResumer`.

**Rejected.** A state `READY` for woken calls. `RowWaiters.wakeCalls` copies a group without touching its calls, and a write to each
would be a cache miss. `arguments == null` and `starvation` stay, since they are data that outlives several states.

**Cost.** `scripts/benchmark-executor` with 1,500,000 attempts on three cores of a busy machine. The leader's ns per call, in alternating runs:

| Mix | b781a51f | With states |
|---|---|---|
| `churn` | 2443, 2313, 2023 | 2371, 2331, 2023 |
| `sellout` | 410, 402, 330 | 420, 391, 317 |

Allocation is unchanged: 1,021 to 1,027 bytes per call in `churn`, and 133 in `sellout`.
