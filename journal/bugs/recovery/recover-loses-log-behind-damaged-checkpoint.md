# `recover` lost intact commits behind a damaged checkpoint

**Found by** a model's independent test of the controller. Release 0.4.0 has it too.

**How it showed.** One disk was lost, and only a replica with a damaged checkpoint had the last ten commits. `recover --accept-data-loss` abandoned its log, although that continued the third replica's.

**Cause.** A replica without its checkpoint cannot lead, and only a leader could send entries.

**Fix.** Such a replica answers a vote request with the entries that follow the candidate's log (`SuffixTransfer`). The candidate appends them, and stands again.

- Its log is then a longer prefix of a former leader's, and it acknowledges nothing. Elections need only that, so it is as safe as a candidacy of the sender.
- Restored copies can reuse a position. So the sender's commit point must name the timeline of the candidate's last configuration.
- A forced candidate takes no entries, because the operator's plan was made for its present log.

Letting the damaged replica lead was rejected by reasoning: without its checkpoint, it has neither the configuration nor the registry.

**Cost.** One more message, from cluster version 3 on.

**Limits.** Nothing is sent if the candidate's log ends before the sender's starts, or in an earlier timeline. `recover` does not wait for a running transfer, which takes one round trip and fsync for each MiB.

**Tests.** `LogWithoutCheckpointTest.suppliesOnlyCopyOfCommitsToRecovery`, and `reproductions/found/controller/recover-abandons-log-behind-damaged-checkpoint`.
`isUnusableInRecoveryOnlyIfNoOtherLogHasItsCommits` had asserted the loss, and now uses logs that do not meet.
