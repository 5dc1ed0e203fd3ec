# The partition lock starved calls with reserved IDs

**Found by** a model's independent test of transaction IDs. [Reserved IDs](computed-keys-commit-out-of-order.md) introduced it.

## How it showed
Beside 16 clients whose bids took the partition lock, at most 20 inserts with the key `"order-" + id` committed in 14 s, and one waited up to 8 s.

## Cause
The call used up its reserved ID before it waited for the lock. It then reserved another, and after that loan it waited for the next holder.

## Fix
- The counter skips to a reserved ID only once the call may commit, so the ID remains usable during the wait.
- A call does not wait for a holder that got the lock, or its own ID, after the call's reservation. Otherwise one call would commit for each holder.
- A call that is queued for the lock gives up its ID, and the holder keeps its ID for further loans. So the two queues do not wait for each other.

The script's client now commits 2,393 inserts, with a longest wait of 50 ms.

## Cost
An exempt call can change the holder's keys, which costs the holder a loan. In the simulator, 16 bidders commit about 15% less beside 32 inserting clients, which starved before.
If all bids reserve IDs, they commit 7% less.

## Test
`ReservedIdContentionTest.starvesNoCallBesidePartitionLocks`
