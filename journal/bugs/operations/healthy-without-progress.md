# The verdict was `HEALTHY` while no write could succeed

**Found by** a model's review of the code, and by independent testing of operations, by a model.

| Fault | Cause | Fix |
|---|---|---|
| The disks of a majority stall | A follower counted as caught up within 256 entries, but a leader stops at 32 uncommitted batches | `ProgressMonitor` compares successive statuses. A follower that stores nothing for 5 s is `DEGRADED`, and a shard that commits nothing for 5 s is `UNAVAILABLE`. |
| Two shards cannot reach each other | No status described a link | A link whose probes are unanswered for 5 s is `DEGRADED` |
| A majority of clocks is over 60 s behind | No status had a clock | Each replica reports its clock. The surveyor compares them with its own, and gives `WARNING`. |

The highest replica's clock is no reference, since one clock that is ahead would raise a warning while writes succeed.

A stall shows only once a write or a loan waits, so an idle cluster with a hung disk is still `HEALTHY`. No metric has these conditions.

**Cost.** One store per frame between shards, and one pass over a leader's links per status. A surveyor whose own clock is over
60 s ahead warns too; the request IDs of its machine are indeed refused.

**Tests.** `ProgressVerdictTest` and `ClusterAssessmentTest.warnsOnceLateClocksRefuseWrites`.
