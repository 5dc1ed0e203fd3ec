# A request whose `byte[]` home had no record was reported as cancelled

**Found by** a model's independent test of [the records of array homes](changed-array-home.md).

## How it showed
Requests arrived with the bytes that the constructor makes, and again with the raw bytes. After a restore and a pause, all 20 cancellations with the raw bytes succeeded.

## Causes
- `restore` dropped all records, and derived none from a result whose call had followed none. After a deploy of another constructor, a retry also executed again.
- Without a record, a paused function's cancellation trusted the raw bytes. That needs no restore: a Java client's request has no record, nor has one from cluster version 2.

## Fix
- A cancellation with a `byte[]` home runs the constructor and the selector of a paused function. While they fail transiently, it stores nothing and has the outcome `UNKNOWN`.
- `restore` keeps the record in the declared home, which names its own partition in its tag. A forwarded result names the first home, so that the derived record agrees with the kept one.
- A paused function whose constructor can change the arguments answers other bytes with `FUNCTION_PAUSED`, since only the constructor can show a conflict.

## Cost
Such a request cannot be cancelled during its constructor's quarantine, unless it has a record. [A later fix](array-request-cannot-be-cancelled.md) exempts code that only reads the array. The record has 9 more bytes.

## What remained
A deploy that removed or changed the code that had changed the bytes still [hid the result](array-request-executes-twice.md).

## Tests
`ChangedArgumentsTest`: `cancelsNoExecutedRequestWithoutHomeRecordDuringPause`, `cancelsNoRequestWhileItsSelectorFailsTransiently`, `restoresHomeRecordOfRetry` and `reportsNoConflictWhileTheConstructorIsPaused`.
