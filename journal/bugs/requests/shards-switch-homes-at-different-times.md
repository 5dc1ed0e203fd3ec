# One deploy that changed a computed home stored `FUNCTION_FAILED`

**Found by** a model's independent test of [the first forwarding record](home-change-fails-recorded-request.md).

## How it showed
Under HTTP load and without a fault, 14 of 72,000 valid calls stored "is not the home partition" during four deploys.

## Cause
Shards switch at different times. A request was forwarded only once, and a shard that still ran the older version could use that up, or receive the call.

## Options
| Option | Verdict |
|---|---|
| Only refuse such a call | After a deploy and a rollback, the request could never execute |
| Replace the earlier record | Moves, result files and backups rely on immutable results |
| The client counts its visits of each partition | Calls with the raw and the changed bytes of an array would count differently, and could both execute |
| **Each record names its version and the next key** | Chosen |

## Fix
From cluster version 3, a record names the version that stored it, and the client passes that on (`HomeLink`). Only a later version stores a further record, so there is no cycle.
If the next home can already have a record of the request, the record has a salt, which that home XORs into the request ID. The salt changes the variant bits, so the key equals no client's ID.

A call that cannot be forwarded executes where it is. If it then needs its version's home, it gets an unstored `OVERLOADED`, even if the function catches the exception.
That covers a shard with the older version, cluster version 2, and 0.4.0's Java client. In the last two cases the refusal lasts if the record is from the replaced version; the request can be cancelled.

0.4.0's Java client cannot send a salt. To it, a salted record names its own partition, so it times out instead of executing again.

## Cost
A record has 16 more bytes, and the call that follows it 24. Each call reads its flags once more. Neither was measured.

## Still open
A scheduled call stays pending in its earlier home while it needs a row of the new one that is not lendable. Moving it needs a transfer between shards that happens exactly once and excludes `cancel`. [An attempt failed](scheduled-call-stranded-by-home-change.md#executing-it-in-the-new-home).

## Tests
`HomeForwardingTest`, whose `executesScheduledCallInTheHomeOfTheRunningVersion` is expected to fail, and `ChangedArgumentsTest.executesOnceIfDeployChangesTheRecordedHome`.
