# Loans

The loan per call and the key order below were later replaced: see [group-loans.md](group-loans.md) and
[busy-rows.md](busy-rows.md).

## A missing row does not abort the function
The obvious way to stop a function at a remote row is an exception. HotSpot unwinds frames that are not inlined through
the runtime, which by common report costs about a microsecond each; that is the whole budget of a paid order (not
measured here). Instead the row reads as absent, the function runs on, and the execution is discarded whatever it returns
or throws. Absence is a state that every function must handle anyway, and the run discovers further keys.

## The key of a borrowed row must not change between executions
A purchase inserts a row into the fan's order list. With an order number taken from a counter row, the second execution
would compute a different key than the one that it borrowed, for ever. Options:
- Derive the order ID from the request ID: 128 bits, so with the event ID it does not fit a key; folded to 64 bits it
  needs collision probing and scatters inserts.
- Lock whole partitions, and allow blind writes to them: borrowing one order would block all of a hot event's orders.
- **Chosen:** `getTransactionId()`, drawn from a logged counter once per request and kept while the request is parked.
  IDs are small and increasing, so inserts append.

## One loan for several rows
A loan per row is simpler to share, but doubles the records and messages of a purchase (wallet and order row). A loan
covers the longest free prefix of the acquire's keys. That opens a deadlock that per-row loans do not have: a call that
shares the loan {wallet, order 9} and then waits for order 5 holds a higher key while it waits. So a call joins an
acquire only if it needs no other key below that acquire's highest, and a contended row is requested alone.

A first draft marked all of an acquire's keys as requested. A second call could then wait for the acquire through its
second key, and so for the first key, which may be lower than one that the second call holds. Only the first key is
shared now; the others are taken only if they are free.

## No state per return
Returns are resent by sweeping the outbox table for rows that were already there at the previous sweep. Unused loans
alone make no outbox row, and their return is never resent; if it is lost, the owner's recall fetches them.

## One outbox row per batch and owner
At first each loan had its own outbox row, return and acknowledgement. Inserting and deleting that row took 5% of the hot
leader, and the same two operations on each follower. Now the loans that close in one batch share all three. Together
with merging the pending and the open loan into one object, that cut the hot shard's time per call by 8% in `churn` and
14% in `sales` ([hot-path.md](../measurements/hot-path.md)).

The objection had been a loan that stays open across batches, which would appear in several rows. It keeps a row of its
own until it closes, and then moves to the shared row. A recall no longer finds its loan by key, so the recalls of a
batch are answered together, after one pass over the open loans and the outbox.

That also removed a feedback loop. Each recall used to search the open loans, on the assumption that recalls are rare.
Once loans are 250 ms late, all are recalled: in one overloaded run the search took 6% of the leader.

## Abandoned calls
With 20,000 workers on a few rows of several shards, 34,000 calls were parked, and new calls still timed out 25 s after
the load had ended: each abandoned call went on to borrow its remaining rows. Now a call that needs another loan is
refused once twice its timeout has passed without a repeated attempt. The first version also refused a call that only had
to pin a local row again, which a scenario caught.

## Nothing linear per message
The same overload, on real machines, left two of three clusters unavailable for minutes after it had ended. The lent rows
of a partition were a linked list, on the assumption that a partition has few, and a repeated acquire was recognized by
searching the row's waiters. With thousands of both, one pass over the repeated acquires took longer than their resend
interval. The rows are now a sorted map per partition, and the waiting acquires a hash set. In the same test on seven local
nodes, answers resumed within 2 s of the end of the load.

## Finding the other leader
Leader hints from followers (reasoned, not built) race with a leader that is elected but not yet serving: the borrower resends too
early, and has no reason to resend again. So only a serving leader speaks. A link that has expected a reply for 30 ms
probes all replicas, and resends when a new leader answers.

## A scan holds back loans
A scan first waited only for the lent rows that it covered. With a stream of inserts from other shards, a new row had
always left by the time that the others were back, and in a scenario the scan never ran. A parked scan now pins the lowest
key of its table, and the owner lends no row of that table and partition meanwhile. That key takes part in the key order
and in the pin timeout like any other.

The first version also held back calls that already had a row of the table, as purchases that share a wallet's loan do.
Such a call and the scan waited for each other until the 50 ms pin timeout. An acquire now says that its call holds such a
row. A call that joins another call's acquire can still meet that timeout.
