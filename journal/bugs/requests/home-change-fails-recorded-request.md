# A change of a computed home failed valid requests for good

**Found by** the model that designed home records, and shown on real processes by a model's independent test of the engine.

## How it showed
Requests stored their home records while the home's shard was down. After a deploy that lower-cased the address in the selector, their retries stored `FUNCTION_FAILED`.

## Cause
The new code ran in the recorded partition, and could not access the rows of its own home.

## Fix
From cluster version 3, a recorded home that has no result stores a second home record if the running version selects another partition. That record is the request's result there,
so no attempt can execute in both. A rollback could make a third record point back to the first home, so the client sets `CallFlags.MAY_FORWARD` only after exactly one record.
A recorded home no longer answers `REQUEST_EXPIRED` alone, since its expired result can have been a record.

A backup can have the first record and the result, but not the second record. So `HomeRecordRestorer` now drops all of a backup's records, and derives one from each result.
A record without a result protects no execution.

## What remained
[A later fix](shards-switch-homes-at-different-times.md) covers all but the scheduled call. These still executed in the recorded home, and failed if they needed a row of the new one that is not lendable:
- A request whose home changes again before it has executed. A third record would need a result key that depends on the hop, which 0.4.0's Java client cannot send.
- A request whose `byte[]` home changes back to the declared partition, which holds its first record. The reason is the same.
- A call of 0.4.0's Java client, which does not set the flag, and a scheduled call.

## Cost
One more commit for such a request. After a restore, an ID that had only a record no longer conflicts with other arguments.

## Tests
`HomeForwardingTest` and `HomeRecordRestorerTest.omitsHomeRecordOfBackup`.
