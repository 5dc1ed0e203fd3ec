# The read budget

## Problem
In a user's trial, 9,900 seat map reads a second cut purchases from 40,400/s to 14,100/s. [Merging](merged-reads.md) does not help if the arguments
differ. The fair queues count calls, and a whole seat map costs the leader as much as tens of purchases.

## Options
| Option | Verdict |
|---|---|
| The relays divide a fixed 5,000 reads and 2 MiB a second | The plan. It leaves out clients that stay direct, which are all front ends of a small cluster. It would also cut a report that reads 200 MB/s from an idle shard to a hundredth. Kept for polls. |
| Infer the write rate from the ID counter in each reply | Only functions that take a transaction ID advance it |
| Charge CPU time in the leader's queues | Not built. Reads and writes share frames, and the replies' bytes cost outside the executor. |
| **The leader reports its load, and every sender paces itself** | Chosen. It adds 12 bytes to an answer, 4 to a frame of calls, and one comparison to each call. |

## Design
- **Large results**: 2 MiB/s at 16,000 writes/s, and inversely more below. A threshold would have a trap: reads that push the writes below it end the limit.
  Senders report their large results in each frame, and the leader divides the budget among those that have. The same report lets `CrowdDetector` see eight readers as a crowd.
- **Polls and repeated reads**: 5,000/s for all relays. Repeated ones scale with the writes as above. A key's first read after a pause is not known to be repeated, so it passes.
- **Small distinct reads** have no fixed limit, since a background of 60,000 reads a second on one shard is normal. While reads are over two thirds of the calls and writes are
  queued for over 5 ms, the leader lowers a limit for each sender by 30% every 100 ms, and otherwise raises it by 10%.
- **Each function has its own lanes**, so 15 KB seat maps do not delay `getAvailability`. The sum can exceed the budget by what the lanes without a queue use.

## Measurements
One node on one core of a shared machine, `churn` at 40,000 attempts/s for 8 s, and `bench/tasks/reads.sh distinct-seat-maps 40000 16`. Three alternating runs of d587917f0
and e5e2c1268, all audited:

| | Before | After |
|---|---|---|
| Paid orders/s | 6,356; 6,672; 7,937 | 29,785; 29,694; 29,890 |
| Paid p99, ms | 537; 598; 659 | 20; 13; 12 |
| Reads served per second | 31,149; 32,889; 34,573 | 352; 311; 280 |

Without reads, the rate is 29,800. The served reads exceed the budget's 150/s because a sale's first reads precede its first report. On three nodes with one core each, 10,000 such reads a
second from 16 clients left 15,319 of 15,221 paid orders/s, at a p99 of 31 instead of 12 ms. Their readers shared the generator's core.

With 200,000 distinct reads of 2 KB a second, one run before had 100,400 reads/s and a paid p99 of 65 ms. Three runs with the rule above had 190,000 to 199,000 reads/s and 17, 20 and 155 ms.

## What went wrong
- **The first trigger for small reads was the backlog at the senders** (128d3827b, replaced in c6d642c8c). That also follows a reader's own pause. One run refused 245,000 of 600,000 reads/s, all of
  which the earlier build had served without harm. The time that writes are queued measures the harm itself. The cost of groups in the client, which was found later, may have contributed.
- **A lane that held one group refused further ones until the next poll**, although its budget was unused.
- **Reads admitted before the leader had counted its readers waited 2 s on average.** A lane now drops its newest groups when its budget shrinks.
- **Two functions each got the whole budget** if one stayed just within it.

## Open
- While a function is limited, each of its reads needs a group, which [about doubles](merged-reads.md#measurements) their cost in the client.
- Results below 4 KiB are limited only once they delay writes in the leader's queue. A saturated network would not show there.
- TypeScript's polls are not marked, so relays treat them as repeated reads.
