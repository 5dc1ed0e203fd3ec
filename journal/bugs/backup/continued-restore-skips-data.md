# Continuing a restore that release 0.4.0 began skipped rows and results

**Found by** a model's independent test of forwarded home records. No release has it.

## How it showed
The repeated `restore` succeeded, but 564 of 65,760 rows were missing, and 8,885 retries executed again.

## Cause
Shards skip the chunks that they have by number, so the command must produce 0.4.0's chunks again. A new rule omitted the backup's home records from them.

## Fix
Such a restore keeps the records. It costs nothing.

## Test
`HomeRecordRestorerTest.keepsHomeRecordInRestoreThatEarlierReleaseBegan`, and the script `resumed-restore-of-0.4.0-skips-data`
