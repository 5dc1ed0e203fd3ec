# Calls with a reserved ID and a counter key starved each other

**Found by** a model's independent test of transaction IDs. [Reserved IDs](computed-keys-commit-out-of-order.md) introduced it.

## How it showed
64 clients inserted remote rows with the keys `"order-" + id` and a counter, over links of 15 ms. Under 750 calls committed instead of 4,000, and some waited 9 s.

## Cause
A call found that its counter had changed only at the turn of its ID, and the later calls waited for its further loans, one call at a time. When they timed out and overtook it, it reserved
again, and lost its interval and its count of key changes.

## Fix
- A call that needs another loan reserves a new ID behind the others, so their loans overlap. After three such renewals it keeps its ID unless a key has changed, since the ID's row can name the next one.
- It keeps its intervals and its count. A probe with the previous ID tells which keys have changed for another cause than the ID.
- Calls with reserved IDs plan their times in the order of the IDs, and wait for their turn at that time. One whose keys depend only on the time leaves the lock's queue.
- A reservation does not time out while its call waits only for the executor.

The script now commits 6,803 calls, with a longest wait of 300 ms.

## What remains
Local calls can still fill the gaps between reserved IDs, and each expiry costs a loan. These are simulated latencies in ms, with 150,000 local IDs a second and links of up to 40 ms:

| Keys | Clients | p50/max | Before | With the plain ID instead of a hash |
|---|---|---|---|---|
| Hash | 256 | 223/473 | 211/473 | 189/392 |
| Hash and counter | 32 | 278/2,804 | 7,851/9,967 | 533/980 |
| Hash and time | 256 | 544/3,615 | 6,651/9,964 | 579/1,186 |

## Tests
`ReservedIdContentionTest`
