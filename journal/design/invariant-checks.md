# Named states and invariants in loans, moves and links

**Problem.** A review counted 6 checks in the engine's 22,000 lines, and none in `move` or `transport`. So the simulator saw only a violation
that reached a client or the final comparison of the rows. A leaked byte count was invisible, because a step down closes the accounts,
which sets them to zero. [Calls](call-states.md) and the witness check had since got checked states.

| Option | Verdict |
|---|---|
| Checks that always throw | Kept for the existing ones. A failure stops a replica, so each new one would need a proof for every damaged frame. |
| `assert` at each change of a counter | Not used on the path of each call. Disabled assertions still count toward the JIT's limits for inlining. |
| **`assert` in rare transitions, and a periodic recount** | Tests and the simulator enable assertions. A node does not, and its JIT removes the branch. |

**States.**

| Class | States | Replaces |
|---|---|---|
| `MoveSource` | `IDLE`, `COPYING`, `HANDED_OFF`, `ACTIVATING` | `isActivationSent`, and which fields are null |
| `MoveDestination` | `IDLE`, `RECEIVING`, `REFUSING` | `isRefusalSent` |
| `RangeFreeze` | `SERVING`, `THROTTLED`, `AWAITING_HANDOFF` | `frozen` and `isHandoffDue` |
| `OwnedRow` | `FREE`, `LENT`, `COVERED` | Nothing: derived from its fields, so the row does not grow |
| `BorrowedRow` | `UNUSED`, `PENDING`, `PRESENT` | Likewise |

**The recount.** A leader calls `checkInvariants` every 200 ms, and before its step down closes the accounts. `StreamReceiver` does so with its sweep.
They change nothing, so a seed runs alike with and without them.

| Part | Invariants |
|---|---|
| Batches | Log indexes and the ID counter never decrease. The account equals the batches in flight. |
| Links | The peer's term only rises. Sequences are ordered. The window equals the sent segments, and the three accounts equal the links' sums. Unsent messages have a timer. |
| Loans | A row's state agrees with its loan or group, and only a present row has a change. Counts of claims, rows and outbox bytes equal their sums. Without a present row the account is zero. |
| Parked calls | Without one, both accounts are zero. |
| Queues | The totals equal the sums over the queues, and over the streams. Each queue that has calls is served. |

**Results.** 1,520 seeds of all workloads and the fuzz tests violated no invariant. Two leaks were planted: an acknowledged segment and an unused grant that keep their charges. Each failed both of two seeds with assertions, and passed them without.

**What it lacks.** A link has no state enum: its booleans are memberships of lists, and are checked as such. Optimistic groups keep their rows' states as bit masks.
The accounts of exports, disk lookups and deferred returns are only checked not to be negative. Relays and the client's streams have no checks.

## Old data

Moving the readers of system schema 1's loans and ranges, of about ten lines each, to `legacy` packages was tried and undone: they build their callers' types,
so the packages formed cycles, which `ArchitectureTest` forbids. Other old formats differ by one branch in a shared parser (`ReturnedRows`, `OutboxEntry`,
`IdCounter`, the storage files), and a separate reader would repeat that parser. No code was found that only keeps old programs running: `TransferFundsRequest.home` and `convertHistory` are gone,
and `RevisedApplication` finds the stored results of released ticketing clusters.

## Repeated code

Of 368 pairs of similar passages added since b781a51f, 28 have equal lines. Those are parameter lists, test setup and two declarations of `--cluster`. None was merged.
