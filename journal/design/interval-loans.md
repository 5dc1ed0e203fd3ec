# Loans of intervals, and the order of transaction IDs

**Problem.** A call [kept its ID](../bugs/clocks-and-ids/transaction-ids-decrease.md) if a borrowed key depended on it, as `fanOrders` does. On three real
nodes of b781a51f, 64 HTTP clients bought 4,000 seats, and 1,125 orders had a lower ID than their predecessor. Now none has.

**Design.** Every execution takes a new ID. A call whose key follows the ID borrows an interval with the keys of the next 2^21 IDs.

## Options

The rejected ones were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Extend the grant of every absent key up to the next row or lent key, like a gap lock | The first plan. Concurrent purchases by one fan get the gaps between their old IDs, of which only the last is useful. A request that has waited is cut off by the rows of the previous loan. Constant keys would newly conflict. |
| Lend the gap above the last row | Fails if another shard's IDs are slightly higher. |
| Lend a range with its rows | Unbounded, and a call that also needs one of those rows waits for itself. |
| **The borrower names bounds, and the grant lists the keys that it excludes** | Chosen. An interval waits only for intervals. Rows and keys that are in use stay available. |

- Each key component has its own bounds, so `(orderId, eventId)` of two events do not overlap.
- The loan record needs no exclusions. The owner treats every absent, untracked key within the bounds as lent, which is a superset.
- An owner scans at most 1,024 rows, and excludes everything beyond them.
- A discarded execution with the ID plus a prime shows which keys are linear in it. A function whose keys equal the ID is probed once per term.
- A key from the time or a counter gets an interval at its second change. The first is often a dependent read or a wrong prediction.
- A discarded first execution gives its ID back, so that a hot event's orders stay dense.

**Format.** A key has two new flags, and two bytes of spans if they differ from the previous interval's. A released record has neither, and so
has single keys. Three flags remain for string keys. `RowKeys` still has four longs for each key, and an interval is one row
of a loan. Without exclusions its granted value is empty, so a call still executes from the grant's bytes. Its returned value lists the inserted rows.
A digest is not linear in the ID, so such a call keeps its ID; `IntervalPlanner` should skip tables with digest keys.

## The model

`IntervalLoanModel` has two keys, three concurrent loans, early grants, elections, fences, claims, scans, moves and backups, and executions of
any length. All 289,572 states are serializable, and removing any of 17 rules gives a violation. It abstracts from messages and from liveness.

An 18th rule was not necessary: an early interval after the uncommitted return of another one is safe (1,367,121 states), since both are
restored and the second excludes the first one's rows. The code still waits, so that lent intervals overlap only after a loss of data.
The check of early grants is coarser than the bounds: an interval conflicts with any uncommitted change of its table and partition.

## What remains, and why

Calls no longer keep an ID. They [reserve a future one](../bugs/clocks-and-ids/computed-keys-commit-out-of-order.md), which gives up (4) only for delays without a bound.

Let a call with ID i need the remote row r(i). Assume that (1) IDs increase in commit order, (2) the partition's other calls do not wait for
this call's owner, (3) a message can take any finite time, and (4) the call eventually commits.

Suppose that the rows which the call holds or has requested contain r(i) for the IDs up to some m, and for no higher one. Delay its grant until the other calls have
committed an ID above m, as (2) and (3) permit. By (1) it needs another loan, and the argument repeats, against (4).
So it must borrow rows that arbitrarily high IDs select, and then get one of those IDs:

- For a linear key, an interval of absent keys does that. It grows after each miss.
- For a partition or a hash, it must borrow the whole image of r, which is a table in every partition, or all rows of a table. Or it must skip IDs until one
  selects a borrowed row. The engine cannot invert r, so that takes one execution for each skipped ID, and never ends if r is injective.

So no fix exists for a partition that is an injective function of the ID, short of locking all shards. For a hash within one partition, or a remainder, it is a
decision about cost and not an impossibility. Reserving a future ID avoids the argument only by assuming a bound on (3), and had failed `BusyRowsTest`.
A linear key also keeps its ID after eight intervals have excluded it. `IdDependentKeyTest` shows each case.

## What failed

- **A livelock**, in 1 of the first 1,400 `ledger` seeds of a longer run. An owner's call needed two tables, and released its claim on one while it waited
  for the other, so they were lent in turn. It now keeps both claims.
- **Descending keys.** The owner scans upward, so among another shard's rows it stopped before the interval's start. Narrowing the interval at the borrower cost three
  loans: in `LedgerContentionTest`, whose keys then also collided, 36 calls lost their order, or the p99 was 755 ms. The owner now narrows it, and with distinct keys the p99 is 21 ms.
- **Calls that can never commit** had been paced by their planned times. Without those, their partition's local calls fell from 1,421 to 1,018. They now retry together every 16 ms.
- **The owner's time** first rose by 16 to 19%. One entry instead of two for each uncommitted row, adjacent buckets for one partition, and no prefetch in the scan left 4 to 5%.

## Cost

`scripts/benchmark-executor`, on four cores of a busy machine, with builds that differ only in the engine. Each cell is old/new, in ns per call. The
two fixes for starvation above came later.

| Mix | Leader | Follower | Owners |
|---|---|---|---|
| `remote` | 1659/1724, 1625/1586, 1626/1630 | 357/329, 355/311, 353/320 | 1517/1580, 1459/1525, 1480/1551 |
| `churn` | 1992/1750, 1914/1460, 1467/1371 | 343/295, 359/344, 259/242 | 1227/1172, 1301/1455, 846/980 |
| `fanout`, 1 million attempts | 4643/5000, 3929/4307 | 456/435, 367/366 | 23561/23745, 17806/19916 |

**With 300 shards the leader is 8 to 10% slower in both runs.** That was not profiled, and two further runs exceeded their time limit. The leader allocates 21 bytes
less for each call in `remote`, and 23 more in `fanout`. It logs 2 bytes more.

| `BusyRowsTest`: simulated p50/p99 of purchases, in ms | Old | New |
|---|---|---|
| One fan, one event | 2.6/4.7 | 2.3/4.3 |
| One fan, four events of one shard | 2.6/4.7 | 2.3/4.8 |
| One fan, twelve shards | 8.1/17.3 | 7.7/16.8 |
| A house wallet, eight events | 7.4/15.3 | 7.4/15.1 |
| A house ledger, one event | 1.9/3.1 | 2.4/4.2 |
| A house ledger, eight events | 2.8/4.2 | 2.8/4.6 |

One event's inserts into one remote ledger now share one loan after another, like a house wallet.

## Deleted and kept

`IdOrderingRunner` is gone. Deleting planned times, the held time of `Leader` and the lock's turns was a mistake, and they are
[back](../bugs/clocks-and-ids/interval-loan-regressions.md). `RetainedIds` stays, because the argument above also holds for a scheduled call's ID
(`commitsIfSecondCallIsScheduledAfterLoan`). `Starvation` keeps those IDs and the backoff of `PartitionLock`, which changing partitions still need.
The known issues of `ChangingRowKeyTest` and `SystemClockKeyTest` remain for changing partitions and existing rows, with new expected failures.

## Changed tests

These needed a call that takes the lock or never commits. A changing key no longer does, so their partition changes instead, with the same assertions:
`ChangingRowKeyTest.servesLocalCallsIfOwnerFails`, `FailedOwnerRowKeyTest`, `ScheduledCallKeyTest.reportsCallWhoseBorrowedKeyChangesInEachExecution`,
`SystemClockKeyTest.servesHomePartitionBesideOneCallThatCannotCommit` and the last three of `UnstableRowKeyTest`.
`TransactionIdOrderTest.needsOneLoanIfKeyOfBorrowedRowIsComputedFromId` is renamed, and also asserts the order.
