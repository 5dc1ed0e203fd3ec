# An archive accepted another cluster if both files lacked `clusterId`

**Found by** a model's independent test of the operator's tools. The second cluster's worker appended its bases, and the latest cut had its rows.

**Cause.** The descriptor got the file's ID, which was the text `null` for both.

**Fix.** Nodes report their cluster's ID in their status. An archive whose descriptor has none gets the object `cluster-id`, and later workers must match it, with or without the ID in their file.
The descriptor stays as it was, so a worker of 0.4.0 continues after a rollback.

**Limit.** Such an archive of 0.4.0 belongs to the first cluster that runs a new worker on it, once a node is upgraded.

**Test.** `RunningCommandsTest.workerRefusesTheArchiveOfAnotherClusterWhoseFileHasNoId`.
