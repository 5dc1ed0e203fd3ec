# The expiry of home records

## Problem

The shard of a home record and the home's shard expire a request ID independently. Once the record has expired, its shard no longer
knows the home, where an attempt can still wait or arrive. On real processes, 5 and 6 of 12 writes executed after their cancellation had got
`REQUEST_EXPIRED`, because the home's floor lagged after an outage.

## Options

| Option | Verdict |
|---|---|
| The home executes nothing that is about to expire by its own time | Built in daffc002, and removed. It was unsafe once two shards' times differed by over 60 s or a sixteenth of the retention, and a home that was far ahead executed nothing. |
| Commit the expiry in the home that the running version computes | Wrong after a deploy that changes the home, and impossible if that version refuses the arguments |
| Keep each record until its home has confirmed the expiry | Results are deleted in bulk, so records would need their own storage and cleanup protocol |
| Answer only below the least floor of all shards, from the control plane | Safe, but an idle shard's floor can lag for a whole retention, a floor can go back, and the directory would commit continually |
| Every shard expires the timestamp unconditionally | One shard's wrong clocks would expire the purchases of all others |
| The home issues a token, which the call presents again after it has reread the record | Never waits for a clock, but adds two round trips to every write with a computed home, and still visits all shards to revoke tokens |
| Every range's owner commits the expiry, if its own floor or time agrees | Chosen |

Only the first and the last were built.

## Design

The record's shard redirects an expired call to the lowest partition hash. Each owner logs the ID's timestamp among its expired
timestamps, and redirects the call past the consecutive partitions that it serves. The last one answers `REQUEST_EXPIRED`. Those timestamps already
survive elections, moves and backups, and a waiting call checks them before it executes. So safety depends on no clock, and no stored format changes.

Clocks decide only when a shard agrees. It does if its floor or an inherited bound has passed the timestamp, or if that is older than the
retention by its own time. Otherwise it answers `UNAVAILABLE` with `UNKNOWN`. The home itself still answers `REQUEST_EXPIRED` alone. A shard
that knows no version of the function redirects too, since it may have missed a deploy.

## A raised retention

A shard that was down, or whose floor lagged, did not agree under a longer `resultRetentionMs`, so such an ID got `UNAVAILABLE` until the new retention had passed.

| Option | Verdict |
|---|---|
| The redirect carries the record shard's retention | The client relays it, so any client could expire the recent IDs of others |
| Raise every floor by the old retention at the change | The shards see the change at different times, and a wrong clock would delete results |
| Accept the shortest retention that the shard has ever had | It would weaken the new retention for ever |
| Each shard logs its shorter retentions, with the last timestamp that each admitted (`RetentionHistory`) | Chosen. An ID was promised only the retention of its time. A move passes the history on, and a backup already merges all floors. |

A shard that has never run under the shorter value, as when nodes have different settings, still answers `UNAVAILABLE` until its own retention has passed. [A fix failed](../bugs/requests/expired-id-waits-for-longest-retention.md).

## Costs

- An expired call with a computed home takes one round trip for each range, with its arguments, and needs all shards. Its latency was not measured.
- Such a call gets a retryable error in place of `REQUEST_EXPIRED` while only some shards have expired its ID. Both have the outcome `UNKNOWN`.
- A purchase pays at most one more comparison of its function ID, and saves that of its home role.

## Tests

`HomeRecordExpiryTest` detects three planted defects. Half of the `computed-homes` seeds now give every clock an error of up to 5 s, a quarter of the
requests have an ID that is about to expire, and the checker fails if an execution after `REQUEST_EXPIRED` commits. With the redirect
removed, only 1 of 60 seeds fails, so the scenarios are the main guard.

With the redirect, 500 seeds passed. In two runs of the real-process scenario, all 12 cancellations waited for the paused shard, and then they and
all 12 writes got `REQUEST_EXPIRED`.
