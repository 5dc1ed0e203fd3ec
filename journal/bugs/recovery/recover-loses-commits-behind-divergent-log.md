# `recover` lost intact commits if the other survivor was a deposed leader

**Found by** a model's independent test of damaged disks. Release 0.4.0 has it too.

**How it showed.** As in [the earlier bug](recover-loses-log-behind-damaged-checkpoint.md), but the candidate had one unreplicated entry. Ten writes were abandoned.

**Cause.** `SuffixTransfer` sent only entries that continued the candidate's last position.

**Fix.** A more recent log is sent from the candidate's commit index. The candidate removes an entry only if the sender has committed another at that index, in the same timeline.

**Cost.** Entries that both logs have can be sent again.

**Tests.** `LogWithoutCheckpointTest.replacesUnreplicatedEntriesOfDeposedLeader`, and `reproductions/found/disks/recover-loses-commits-behind-divergent-log`.
