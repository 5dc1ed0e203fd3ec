# Interval loans kept IDs needlessly, and starved calls that select a row by the time

**Found by** [independent fault tests](../../measurements/interval-loan-faults.md) of [interval loans](../../design/interval-loans.md).

## A call kept its ID although a new one had its rows

**Cause.** Once a probe had found a key that is not linear in the ID, the call never tried a new ID. A key that is random among four values also passed that
probe, and the one repeated execution, with a probability of 3/16.

**Fix** (`IdDependentKeys`).

- A call that has kept an ID first executes with a new one, and falls back only if that misses a row. It keeps the intervals of its linear keys, or
  `(id / 1000000, id)` would always miss.
- That alone leaves the random key: the new ID misses by chance, and the old one hits by chance. b781a51f had that fault too. So an ID is kept only after 20 pairs of
  executions have each given the same two keys for two IDs. A random key passes with a probability of at most 2^-40.
- A slow function spreads its pairs over several loans, 5 ms at a time.
- **A failed shortcut.** To save the forty executions of each call that hashes its ID, a function's calls repeated only one execution after 256 confirmed calls
  without a refuted one. A later call with a random key then committed out of order, in 2 of the 8 seeds of `commitsRandomKeyInIdOrderAfterManyCallsThatKeptTheirIds`.
  Earlier calls prove nothing about a call that takes another branch, so the shortcut is deleted, and the manual states the cost.

## A call whose time selected a partition or an existing row timed out

**Cause.** Planned times had been deleted, in the belief that intervals replace them. They do so only for absent rows of one partition.

**Fix.** [The mechanism](../loans/changing-row-keys.md) is back, for calls that would need a row beyond their intervals at a later time.
The rule for that matters. Cells are the simulated p50/p99 in ms of `LedgerContentionTest`, where four shards write into two ledgers.

| A call plans a time if a later key is | Key `(time, id)` | Key `time / 4`, shared by all shards |
|---|---|---|
| Never | 20/76 | 113/395 |
| Missing | 20/77 | 791/2,121: a row that was here for another call's plan hid the dependence, so the call took the lock |
| Outside its requested intervals | 51/321 | 58/333 |
| The same, unless it is here and absent | 20/77 | 453/1,621 |
| **The same, unless it is in a present interval that the call uses** | 20/77 | 120/529 |

From the second variant on, a call counts as dependent on rows only if it needs other keys than it planned, and not whenever it misses a row on time.

## Multiples of an ID overflow after a restore

An ID is about 2^57 there, so `id * 100` wraps. The probe's difference is still linear, so the order of commits holds (`OVERFLOWING`), but the keys no longer sort.
A restore could add 4 to the [epoch](../../design/id-epochs.md) instead of 16. That would allow a factor of 204, then 113 and 78, and would tolerate only three
recoveries after the backup instead of 15. It was rejected, since it trades a guarantee for a later overflow. The manual gives the bound, and the alternative of two keys.

## Tests

`IdDependentKeyTest` has the quotient, the random key and the time. `ChangingRowKeyTest` now also selects partitions by the time, so its two tests of leads use planned
times again. `SystemClockKeyTest` had become weaker than on b781a51f, with a ratio of 0.72 for a seed; each seed must again exceed 3/4. `FailedOwnerRowKeyTest`,
`ScheduledCallKeyTest`, `UnstableRowKeyTest` and `TransactionIdOrderTest` were compared with b781a51f, and have the same limits.
