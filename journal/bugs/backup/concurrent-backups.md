# A second backup overwrote one that had exited with 0

**Found by** independent testing of commands, by a model.

## How it showed
A paused `backup` resumed in a directory in which another had meanwhile completed, and truncated its files. The manifest
remained.

## Cause
The command checked that the directory was empty, but wrote its first file only after requests to the cluster.

## Fix
`BackupDirectory` locks a file in the directory, and checks the emptiness again under the lock.

A marker made with `CREATE_NEW` was the suggested fix. A command that is killed before it has written anything would
leave it, and the repetition would be refused. Deleting the lock file afterwards would let two processes lock different
files of one name, so it stays.

## Tests
`CommandOutputTest.refusesTheDirectoryOfAnotherBackup`.
