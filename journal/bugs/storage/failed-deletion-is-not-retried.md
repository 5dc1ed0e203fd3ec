# A failed deletion of a replica was not retried

**Found by** a model's independent test of the reuse of spare shards.

**Symptom.** A node's fsyncs failed while it deleted a replica. The log stayed until the node restarted, with rows that were later erased.

**Cause.** `ReplicaSupervisor.deleteFiles` ignored a failure.

**Fix.** The agent's periodic work repeats the deletion, if the same tombstone is still the shard's marker and no creation is in progress. File work runs in order, so a later creation follows it.

**Cost.** A lasting fault logs a warning in each period.

**Tests.** `ReplicaSupervisorTest`: `retriesFailedDeletion` and `retriesNoDeletionAfterReassignment`.
