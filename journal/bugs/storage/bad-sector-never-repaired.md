# A result file that returned EIO was never repaired

**Found by** a model's independent test of damaged disks. Release 0.4.0 has it too.

**How it showed.** A leader could not read a result file, and handed over. After a restart of all nodes, it could not open, and the shard was unavailable.

**Cause.** Only a wrong checksum, found while serving a follower, led to [a repair](detected-damage-never-repaired.md).

**Fix.** All `OptionalReads` treat damage as a read error, and the storage records it, whoever reads.

- `ResultFileVerifier` rereads such a result file every second. After a wrong checksum or ten errors, the replica hands over and asks for a rebuild permit.
- The leader permits one open follower at a time, since a fault of shared storage affects all of them.
- `LogReadVerifier` repeats a failed read of the log, and five errors make a checkpoint due. A result file makes none due, because the log can still rebuild it.

**Cost.** A replica with an unreadable file stays closed for 45 s before it is emptied. Without a permit, the file stays, and `status` does not report it.

**Tests.** `LeaderReadFaultTest`, `LogReadVerifierTest`, `ChangeFeedScenarioTest.replacesLogFilesThatTheFeedCannotRead`, and `reproductions/found/disks/bad-sector-in-result-file-is-never-repaired`.
