# Merged reads and watches

## Problem
During a sale, fans read far more than they buy, and nearly all read the same few results. Each read was one call at the hot
leader. On one core, 20,000 identical seat map reads a second raised the paid p99 from 20 to 979 ms.

## Design
- **A read joins only a group that has never been sent.** An exhaustive model of three reads, two writes and a retry found stale
  reads for both alternatives: joining a group in flight, and joining one that is queued again, whose first attempt can still be answered.
  The price is up to one more round trip. A cache with a lifetime would be cheaper, but is not linearizable.
- **One `ReadMerger`** serves the client, and so the HTTP front ends, and the relay. The client sends a separate carrier call for each group, so
  routing, retries and shedding needed no change. Its deadline is the latest of its members, and the timeout scan expires the others.
- **Access rights are no field of the key.** A client has one token, a relay has one session for each kind of rights, and scopes are checked
  before a call reaches either.
- **A watch is a poll in the client.** Subscriptions at the leader would need state that survives failovers, moves and deploys, and a
  record of the rows that each function has read.

### Positions
Each call carries the last commit that its caller has seen. With that position in the key, nearly nothing would merge. With the greatest
position of a group, one caller's lost or forged position would fail the others. A leader accepts any position of its own term, which gave:

| Sender | The group carries | A member of another term |
|---|---|---|
| Java client | The client's one position | Does not exist |
| HTTP front end | None | Is found when the reply arrives, and sent again alone |
| Relay | The start of the leader's last known term | Has its exact position in the key. If the reply is of a new term, all members retry. |

### Watches
- A Java watcher is one object with three fields. `close` clears its listener, and the next poll drops it, so closing needs no hand-off.
- A new watcher moves the next poll to 100 ms after the last. So a first result never waits for a long interval, and any number of reconnecting
  watchers cause at most ten polls a second for each read and process.
- An event stream has one write in progress and keeps only the newest result. Its send buffer is 64 KiB, since events in the kernel cannot be replaced.
- **TypeScript polls, and does not use the event streams.** 50 dates of 60 sections would need 3,000 connections from each web server, and their own
  failover. Polls share batches, retries and positions. They carry no request ID, since a watch of a writing function would otherwise execute it ten times a second.

## What went wrong
- **A lost reply blocked its key at a relay for 10 to 20 s**, because the client's repeated attempt joined the next group. This was found by reading
  the code. After 500 ms, a key's next read now starts that group.
- **Random seeds missed the planted defect of a relay that lets reads join a forwarded group**, as did a scenario with 320 readers. A read's reply leaves
  with the commit that it saw, so it normally arrives before the acknowledgement of any later write. The scenario now delays one relay's replies by 20 ms.
  In a client, seed 2 of `list-append` finds the same defect.
- **`check write-application` wrote a jar that no node of a release could load**, since nodes no longer have the bench and testkit jars. Tests passed,
  because their nodes find those classes in directories. The jar now contains them.

## Measurements
Four cores of a shared machine with a load average of 20 to 60, one run each unless stated. "Before" is d587917f0.

One node on one core, and `bench/tasks/reads.sh` with four readers during `churn` at 40,000 attempts/s:

| Reads offered | Before: reads/s; paid p99 | After |
|---|---|---|
| None | 20 ms | 23 ms |
| 20,000/s of one seat map | 19,995; 979 ms | 19,951; 19 ms |
| 1,000,000/s of `getAvailability` | 986,861; 22 ms | 999,647; 14 ms |

**A group for every read was too expensive for distinct reads.** It adds nine objects, and one client thread fell behind an open loop that it had served before. Its
backlog then made each read more expensive still. So beyond 64 pending keys, a client sends a read alone unless a table of 8,192 hashes has seen its key, it is a poll, or the budget
limits it. Four clients on one thread sent `distinct-orders`, in two runs each, alternating with the earlier build:

| Offered | Before: results/s; CPU for each read | A group for every read (1b8f3dbfa) | With the table |
|---|---|---|---|
| 900,000/s | 724,000 to 900,000; 0.66 to 0.81 us | 76,000 to 131,000; 1.5 to 1.9 us | 899,000 to 900,000; 0.89 to 0.90 us |
| 2,000,000/s | 1,640,000 to 1,760,000; 0.44 to 0.50 us | 44,000 to 67,000; 0.69 to 0.81 us | 1,690,000 to 1,750,000; 0.54 to 0.56 us |

Three nodes on one core each, and one core for the clients. A wallet changes every 10 ms, and an age runs from a write's acknowledgement to the first event that can include it:

| Interface | Result |
|---|---|
| TypeScript, 2,000 identical reads at once | 15,100/s |
| TypeScript, 10,000 and 50,000 watchers in one process | Age p99 137 and 453 ms |
| 3,000 event streams, twice | Age p99 109 and 115 ms. After all had closed, 3,000 new ones had their results within 0.7 s. |
| Java, 2,000,000 watchers in 16 clients on one thread, during `churn` | Age p99 819 ms by the bench's measure. The run was invalid, because the listeners left its generator no time. |

`hotshard check` ran for 25 s on five nodes, with a pause and a crash. It found no violation in 53,379 calls, of which 1,472 were results of watches.
