# One loan for the rows of many calls

## The problem
In `scripts/benchmark-executor`, a purchase with a remote wallet cost the hot leader 4.2 to 4.4 us and 1,890 B, against
2.1 us and 1,100 B with a local one. The owners paid 2.6 to 2.8 us and 750 B. Each call had its own acquire, loan record
and grant, and objects for each row on both sides.

The figures below are from one rented 4-core machine. A cache miss there costs 150 to 250 ns (estimated from the
profiles), and a call is parked while thousands of others run. So the roofline is the number of cache lines that a parked
call touches again: its own object, 64 B of keys and 10 B of values.

## The protocol
An acquire names up to 64 rows, and every later message has a mask of their indexes. The owner logs one record for the rows
that it grants together.

The prototype returns a loan as a whole. Then one call that waits for a second owner would hold the rows of 31 others. So
**each row returns by itself**: the owner clears its bit, and ignores a row whose bit is clear. Usually all return in one
batch, and share an outbox row and a message. A changed row that stays has an outbox row of its own. A loan can now have
several outbox rows, so their keys come from the borrower's counter.

Both stored encodings have a 0 where those of b3c411d cannot, and the readers accept either.

## What failed: pooled objects (8a4fd22)
The first version tracked every row in a pooled object, in a chained hash table, on both sides. It allocated almost
nothing, **and was slower**. Two alternating runs of `remote`:

| | Leader | Owners |
|---|---|---|
| A loan per call | 4.4, 4.2 us; 1,890 B | 2.6, 2.8 us; 750 B |
| Groups, pooled rows | 5.0, 5.2 us; 1,320 B | 2.2, 2.5 us; 200 B |

The wrong guess was that allocation was the cost. A call's new objects had been adjacent, and were prefetched together. The
pooled ones were scattered over 13 cache lines, and each lookup walked a chain through other cold rows: `RowTable.findRow`
alone took 11% of the leader, and loans about 35%. A prefetching pass at the grant saved only 3 of those points.

## What worked: nothing per row in transit (5f16721)
Sharing and deadlock prevention need to find a row by its key, but only for contended rows, and the owner finds those anyway.

- **Borrower.** A call whose rows all have one owner appends its keys to an `OptimisticGroup`. The owner grants the free rows
  and declines the others. A row enters the hash table just before its call executes and leaves just after, so the same few
  objects stay in the cache. A declined call continues with tracked rows, one round trip later.
- **Owner.** A loan keeps the acquire's array of keys, and has one map entry per partition. A row becomes an object only
  when a second call wants it, or when its partition is already in another loan.

Loans fell from 35% to about 20% of the leader's profile in `remote`, and from 20% to 12% in `churn`. Profiled runs before
and after took 4.7 and 3.0 us, but were not alternated and include reusable call slots. That version also never removed the
owner's map entries. No test noticed, because a stale entry was harmless; the profile did, and a stale entry now throws.

Three alternating runs of `remote`, which also include the new row store and call path:

| | Leader | Owners | Owners' log |
|---|---|---|---|
| b3c411d | 4.2, 4.1, 4.4 us; 1,890 B | 3.3, 3.8, 3.6 us; 747 B | 80 B |
| d5a6b9a | 3.2, 3.4, 3.5 us; 1,310 B | 1.6, 1.7, 1.8 us; 192 B | 64 B |

So loans still cost the leader about 0.65 us and the owners 1.7, where the prototype needs 0.25 and 0.5.

## Not built at first: acquiring before the first execution
[call-path.md](call-path.md) has the design that was built later.

A purchase's order row has the transaction ID in its key, so `alsoAccesses` does not name the rows. The engine could learn
them: each key component is a constant or that ID. In the profiles, the discarded executions of purchases took about 5% of
`remote` and 3% of `churn`. A wrong guess costs a whole loan, and makes a rejection wait for a wallet's shard. In `churn`,
where many attempts are rejected, that would be a loss.

## What remains
- **The owner finds each row in the store twice**, at the grant and at the return, and both times it is cold: 27% of its time
  is prefetching and 15% writing. Keeping the partition's address in the loan would save half of the first.
- **Sequenced links** have since [replaced the sweep](sequenced-links.md) that repeated late acquires and returns.
- **Early grants** were built later: see [early-grants.md](early-grants.md).
