# Clients echo the positions that they have seen

## Problem
When all nodes of a small cluster are restored from copies, no node can tell that from a power loss. The shard served old state, and a client
could see a seat that it had bought become free (`UndetectedLossTest`). The proof that this is undetectable had omitted the clients.

## Design
Each reply frame carries the leader's committed position: term, nonce and last ID. A client keeps the latest of each shard, and its calls carry it.
The leader checks it when a call leaves the queue (`ClientPositionCheck`).

- **Containment, not order.** Positions follow the clock and terms repeat, so a restored shard soon passes the lost position. The leader compares it
  with the logged end of that term and nonce. A position of the current term needs no lookup.
- **A deposed leader** lacks its successor's positions. The error therefore waits in the open batch, like the reply to a read.
- **Adoption.** A client takes a position only from a reply that has passed the check. Taking it from an acknowledgement or a probe would erase the lost one.
- **Two errors.** `COMMIT_MISSING` repeats until later copies are restored or `recover` runs. After that, `COMMIT_LOST` carries the new position.
- **Forgery.** A claim changes no replicated state, term or ID epoch. It fails its own call, and causes a warning for 10 minutes and at most one log line a second.
  `recover` acts on it only with `--shard`.

| Where a call's position travels | Result |
|---|---|
| In every call | Not built: 20 bytes on calls of about 50 |
| Once in the frame's header | Not built. Relays and HTTP front ends merge callers, so one forged position would fail the others, or each caller would need a frame. |
| **In a trailer, once for each run of calls with the same position** | Built: 28 bytes for a client's frame, and 24 for each change of position in a merged one. A reply frame has 20 more. |

## HTTP
An HTTP caller does not know a call's shard, and the positions of 1,000 shards would take 53 KB. The TypeScript client sends those of its 16
latest shards. If an answer comes from another shard in a new term, it discards the answer and repeats the request with that position. That costs about one
request for each client, shard and election. A write may have executed by then, which the outcome `UNKNOWN` allows.

## Cost
`scripts/benchmark-executor` with 1.5 million attempts, on three cores of a busy machine. Leader's nanoseconds per result, in three alternating runs:

| Mix | Before | After | Allocated bytes before; after |
|---|---|---|---|
| `sellout` | 318, 412, 313 | 315, 436, 322 | 133; 133 |
| `remote` | 1,368, 1,180, 1,649 | 1,415, 1,279, 1,580 | 1,020 to 1,021; 1,021 |

The pairs differ by -4% to +8%, so a cost of about 2% can be neither shown nor excluded. The cost at a relay was not measured. In a loop, a front end takes
about 2 µs to parse a header of 16 positions, once for each request, and 60 ns to format a call's position.

## What remains
- A client that restarts has forgotten its positions.
- Only the shard that a client has called is checked, not the owner of a row that the call borrowed.
- A Java client whose cluster file has no `clusterId` takes a new cluster with the same addresses and tokens for the old one.
- If the lost history had a recovery and the clocks have gone back since, the new recovery can count as the earlier one. Clients that saw the lost one
  then get `COMMIT_MISSING` until they restart. A repeated `recover --shard` ends that once the clocks have passed the lost recovery
  (`ClientPositionTest.failsOnceAfterRepeatedRecoveryWhoseClocksFollowLostRecovery`).

### An attempt to trust the client's term
The leader kept the highest claimed term, up to the bound that a wrong clock can reach, so that no claim could use up the terms. A recovery started above it.
`failsOnceAfterRecoveryWhoseClocksPrecedeLostRecovery` then passed. But one forged position raised the epoch above the clock, which then no longer separated
recoveries: with correct clocks, a new one took the lost one's epoch, 450359964 (`reusesNoRecoveryEpochAfterForgedPosition`). That reuses lost terms, so it was undone.

## Tests
The random simulations fail on either error; a planted false alarm was found in seed 0. 150 new seeds each with relays and with a changing placement had none.

`DataLossCluster` and `RestorableCluster` lose commits on purpose and test what the nodes do, so their clients send no positions. `StreamReceiverTest` allowed 100 bytes for a
reply frame's header and first refusal. It now allows the header plus 60, which is one byte less for the refusal.
