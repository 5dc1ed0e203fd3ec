# One large scheduled call made every backup impossible to restore

**Found by** independent testing of clients and of the operator's tools, by a model.

## How it showed
A function scheduled a call with 2.4 MB of arguments. `backup` exited with 0, and `restore` got HTTP 413 until it gave up.

## Cause
Only the 4 MiB of a write set limited a scheduled call. A chunk of a restore ends in a whole effect, and the route's limit
assumed that a result of 1 MiB is the largest.

## Fix
The route accepts a chunk plus a write set, which makes the existing backups restorable. `schedule` refuses arguments above
the documented 256 KiB with `TOO_LARGE`.

## Tests
`CallerTextTest`: `readsARestoreChunkThatEndsInTheLargestScheduledCall`, `limitsTheArgumentsOfAScheduledCall`.
