# The change feed and loans

## Problem

The feed reads the owner's log. A transaction on borrowed rows commits in the borrower's log, and its rows reach the owner later, one by one. So a batch
of the owner can end in a state that its partition never had: half of a transaction, or a receipt without the charge that was acknowledged before it.

## The rule

A partition is **settled** at the end of a batch if the owner then has no loan record for any of its rows, and no pending fence. **The feed withholds a
partition's changes until the next batch at which it is settled, and delivers them as one commit, with that batch's `commitId` and time.** Only loans of the
consumer's tables count. Other partitions do not wait. Usually the batch that applies a return also ends the loan, and nothing is withheld.

**Why it is correct.** Let the leader close batch j at the instant t, with P settled. The claim is that the log through j has the writes to P of exactly the
committed transactions that executed before t.

1. A transaction of the owner is in the batch that was open when it executed.
2. A borrower's transaction that executed before t held each of its rows under a loan that was granted before t. A loan is recorded in the batch that is open at its
   grant, early or not. No record remains, so each row has returned, with the value that includes this transaction.
3. A transaction that executes after t has a loan that is recorded after j, so none of its rows returns by j.
4. Only a change of leader can lose the record of a loan that a committed transaction has used. The new leader's first batch logs a fence, and the batch that deletes the fence
   restores the records. No partition is settled in between, so 2 holds.

The order of execution is a serial order that respects acknowledgements. So each delivered commit ends in a state that P had at one instant, and those instants increase. The argument
needs no clock, and does not depend on the borrower's term or on the form of a loan: an interval is a key of a loan record like any other.

## Options

The rejected ones were reasoned about and not built.

| Option | Verdict |
|---|---|
| Return a partition's rows together | Whole transactions, in the wrong order. It also changes the hot leader's return path. |
| Place a return at its grant | Wrong for a call that starts later and shares the row, and for one that reads another partition's later write. |
| Timestamps in returns | Order by acknowledgement needs exact clocks. The hot leader would log every value of a shared row. |
| Read the borrowers' outboxes | Merges 300 logs, and has the same problem of order. |
| Lend whole partitions, or stop local writes during a loan | Cross-shard work would block the owner. |
| The owner logs the withheld rows again when the partition settles | A new log format, entries without a bound, and twice the log for a hot partition with one lent row. |
| A lagging cursor for each unsettled partition, or the open loans in the cursor | Cursors of hundreds of kilobytes while a borrower is down. Kafka stores one with each record. |
| **The consumer withholds, and finds the loans in the log** | Chosen. No log format or link message changes, and a borrower does nothing new. |

## Mechanism

**Pages.** A replica adds each batch's changes of loan records and fences to the page, for the ranges that the batch advances. It stays stateless. The consumer (`ChangeConsumer`,
which also runs behind the HTTP route) keeps the open loans and the withheld changes in memory.

**Cursors.** A cursor keeps its position L for each range. If a partition is unsettled at L, the cursor also has an earlier **replay position** H, from before the oldest
unsettled period began. A consumer that starts from it reads from H to L, drops what was released by L, and so rebuilds its memory. The replay is exact: it sees a subset of the
loans, which includes every loan of a period that lasts until L. The replica checks both positions against its history. The cursor's size is bounded, whatever the number of loans.
It also keeps the tables whose loans count, and those with withheld changes, since a consumer may omit tables later. If none of the remaining tables has withheld changes, only their own loans count from then on:
fewer loans withhold nothing more. A cursor of several tables also lists up to 64 partitions with withheld changes, each with its first undelivered commit, and a replay delivers those commits once its own tables' loans allow it. With more partitions, the replay needs the loans of the omitted tables. Those name partitions, so the token must allow each such table that is lendable. Over HTTP the node replays, and any token for the remaining tables suffices.

**Old loans.** A loan can outlast the retention of its grant. So the owner logs the records of old loans again, every 500 ms and at most 1,000 a second, unless its disk is full. While a partition has no withheld
changes, its replay position advances to the oldest of its loans' latest records. With withheld changes it stays.

**Retention.** Each replica samples its loan records and fences every 10 s, or every quarter of a shorter retention. While one outlasts a sample, it **pins** the retained files from six samples before on, by a suffix of their names, so the pin
survives a restart. If its checkpoint has a loan, a restarted replica measures that period from its last compaction for four samples, and expires none of those files meanwhile. After the loan, it renames them as if they had just been compacted. The limits on bytes still apply. A replica does not know whether the lent partition has changed, which would cost a lookup for each write, so any overdue loan pins.
Unless it has yet to reach a move's activation batch, a page ends with the retained file that it starts in, so a replay position is never in an older file than its loan's record. Stopping the expiry of all files was rejected: frequent outages would keep deleted values for ever.

**The present.** The leader answers a `Locate` once every partition that was lent at the request has been settled, and no fence is pending. The answer has L, and the position of the request as H.
Every change that was acknowledged before the request has been released by L, which is what `--exit-when-idle` needs, and a new feed starts between two transactions.
After 400 ms the leader refuses, and names its borrowers. It keeps one wait for each connection, which the next request continues, and drops it after 30 s without one. A new term or a move restarts the wait.
A consumer that finds a replica unreachable lets a follower forward the `Locate` (`LocateForwarder`), and the leader keeps one wait for each such connection.
A running feed continues with the other shards. A new one has no cursor without all of them, so its start fails with that reason.

**Snapshots.** A row of a partition with withheld changes is withheld with them. Until its release, the cursor has that partition's earlier snapshot key. A [withheld deletion](../bugs/feed/snapshot-ends-without-deleted-row.md) keeps that snapshot open too. The scan pauses at the limit on withheld bytes,
which is doubled meanwhile, so that the rows are not discarded and read again.

**Moves.** A range is handed off only without lent rows or fences, so nothing is withheld across a handoff. The last loan can end in the batch of the handoff, whose ID can exceed the destination's next one. That commit therefore takes the ID of the batch before. A replay position never covers a range that has left the shard since.

**Memory.** While a borrower is down, a busy partition's withheld changes have no bound. Above a limit the consumer discards them. When the partition settles, it replays
from H and passes that commit on in parts, with no cursor until its end. So a node streams it in bounded memory. A page of the Java, TypeScript or Kafka client has the whole commit, but beyond some megabytes only each row's last change of each type. If the shard fails for 5 s within such a commit,
the consumer restarts from its last cursor, so that the other shards continue. That time doubles with each restart, until the commit is delivered. Lines that are already written cannot be withdrawn, so a JSON stream then ends with `UNAVAILABLE`.

**Why a page needs memory for the changed rows.** Let local calls write R distinct rows of P while one of its rows is lent. Until the return, the owner cannot tell where the borrower's transaction lies among them. The return does not tell it either,
since it has no timestamp. So no state between the grant and the return is known to be one that P had, and no cursor may fall there. A page is a list that its reader stores atomically with one cursor, so it has at least R changes,
and it has no more than one of each type for a row. Less memory needs a page that is not a list. JSON lines are that, and `hotshard changes` and HTTP stream them. Kafka's transactions could take a commit in parts too; the connector does not do so.

**Loans that always overlap.** A house wallet is lent again in the batch of its return, and would never settle. Without a clock, no cut through overlapping loans is known to respect
acknowledgements, so the owner must make a gap. Every 250 ms it samples its lent partitions. If one has not settled 250 ms later, although the sampled loans have returned, the owner lends
its rows only to older calls, as it does for a parked scan, until a batch has ended without a loan. That takes about one loan's duration, and slow loans get a gap only after ten of them, and after the rows that are then lent have returned too.
It also reports contention, so that a younger call yields the rows that it holds while it waits for another. It gives up after 100 ms or two loans' duration, a timeout that doubles up to 3.2 s, and
does not try again while an overdue loan is open. After 1 s, the tables without such a loan get samples and gaps of their own, as the tables of a `Locate` do at once. A gap uses only the messages of a scan, so it needs no cluster version. So a borrower that is down costs the other borrowers of that partition one timeout. No executor waits, and local calls are never delayed.

**Idle owners.** Every end of a loan changes its record, also if no row has changed or a recovered borrower answers a recall, and that effect closes a batch by itself. A loan that begins and ends within one
batch withholds nothing. Withheld changes are never merged, so a row that was inserted and deleted meanwhile keeps both changes.

## Versions

- Logs of any release have the loan records. In those of 0.4.0, overlapping loans have no gaps, so their commit can be large.
- Replicas send loan changes only under cluster version 3, and only to a consumer that asks in a trailing field. So a cursor with a replay position, which is format 2, exists only after finalization.
- A cursor of format 1 has no replay position. It continues without loss or repetition. One from 0.4.0 may already be within a transaction, and the loans that were open at it are unknown, so the rule holds from their return on.
- A change's `commitId` can depend on whether it is read before or after finalization, and on the consumer's tables. `FeedChecker` accepts two IDs for a change only if the consumer with the later one stored it after finalization, and the other one read the partition's log without loan updates at least through the commit before.
- Files are pinned, and a `Locate` is forwarded, only under cluster version 3.
- A Java client of 0.4.0 gets the pages that it got before, but the later `Present`. HTTP, TypeScript and Kafka consumers get the rule from the node.

## Cost

A partition's changes wait for its loans: a few milliseconds, about 500 ms if loans always overlap, and for as long as a borrower is down. A new feed waits for those loans too. The borrower pays nothing,
except for the gaps in a partition that is always lent. The owner pays one lookup in a small map for each lent and each returned row.

During a fence the consumer withholds the whole shard, whatever its tables, and keeps about 100 bytes for each changed partition that no limit covers. Early grants are off by default.

## Checks

`FeedChecker` adds each partition's state after each commit to the `list-append` history as a read, and likewise the final states of consumers that exit. Its consumers resume from their cursors at random times,
with buffers from 256 bytes, which also forces commits in parts. Before the change, 6 of the first 40 seeds failed; about 15 of those 40 run the check. `FeedLoanScenarioTest` scripts each rule, and
`scripts/mutate 'The change feed'` removes them.
