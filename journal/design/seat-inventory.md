# Seat inventory

## Problem
Every put logs a whole row, so a purchase must touch few small rows. Best-available search must stay logarithmic in a
nearly full, fragmented stadium. Events range from two million one-seat rows to one row of two million seats.

## Options (the first four were only reasoned about)
- **A row per seat.** Search is linear, and a 200,000-seat event exceeds the write set's 65,536 rows.
- **A bitmap per seat row.** Short rows need too many table rows, and a standing area of 60,000 seats logs 7.5 KB per
  sale. A named seat also needs a section lookup.
- **A segment tree with prefix, suffix and maximum runs.** It handles any shape, but a sale changes the prefix or suffix
  of most ancestors, so most levels are rewritten each time.
- **Blocks of 256 seats and a tree of maximum runs, always exact.** Every search descends the tree (5 levels at 100
  million seats), and with rows longer than a block nearly every sale rewrites a node.
- **Chosen: the same, plus two changes.**
  - The event row names the first block with a free seat. Searches start there, so that block's tree entry may be stale,
    and selling from it touches no node.
  - A block stores how many free seats continue its last row, and the geometry and price of its sections. A run that
    crosses blocks is measured and priced from one block. Run lengths saturate at the largest order, which bounds the
    earlier blocks that one change can affect.

Bitmap words are signed varints, so an all-free or all-taken word takes one byte.

## Measurements
Mean row accesses of the final execution, counted on the tests' map-backed context. Puts include deletes. Bytes are row
values without keys. The churn trace has 200,000 attempts on 60,000 seats in rows of 50: 55 of 80 best-available (1 or 2
seats), the rest named with a log-uniform skew, and each order refunded 8,000 to 24,000 attempts later.

| Call | Gets | Puts | Bytes |
|---|---|---|---|
| sequential sale, rows of 50 | 3.02 | 5.01 | 73 |
| sequential sale, rows of 500 | 3.02 | 5.01 | 75 |
| churn: best-available | 6.07 | 5.78 | 90 |
| churn: named seat | 4.15 | 5.13 | 85 |
| churn: seat taken | 1.20 | 0 | 0 |
| churn: refund | 5.15 | 5.71 | 85 |

Five puts are the minimum for this schema: event, block, order, wallet and the fan's order list. In churn the first free
block often has only single seats, or fills at once, which causes the extra gets. Keeping the tree's root in the event
row would save some of them; that is untried.

## Less work for the same rows
Every change measured all free runs of its block, which took 5% of a real leader's loop in `churn`. A flatter block was
rejected by reasoning: one object would allocate 96 bytes per change instead of 88, and a deploy would refuse its schema as
incompatible. Tree entries that are only upper bounds would spare purchases the tree, but a rejected search cannot repair
them, so a fragmented stadium would be scanned by every request. The rows therefore stayed, and 2a773a6 changed the work:

- A refund measures only the run that it joins, and raises the block's entry if that run is longer.
- A purchase stops measuring at the first run that is as long as the old entry.
- A search for several seats skips single free seats with one mask operation.
- Adjacent seats change in one operation, and a node's parent is read only if no sibling has as long a run.

The leader's time per `churn` call fell from 2,738 to 2,569 ns, in one alternating run.

A later layout kept the runs of one or two seats in the event row. It gained under 1% of `churn`, and was removed
([write-path.md](write-path.md#three-estimates-that-did-not-hold)).

## Refunds cannot overflow
A refund into a full wallet would have to fail or lose money. Instead a wallet counts its unrefunded payments, and
deposits are refused if the balance plus that count would overflow. This costs one varint per wallet.

## Use by other applications

`Seats` offers the inventory's tables, its four functions without payments, and three methods. An application copies the classes into its jar, so a Hotshard upgrade does not change its schema.
The table IDs are fixed: choosing them would put a lookup in every access of the hot path. `examples/numbered-seats` uses it, and is the application of `bench/tasks/migration.sh`.
