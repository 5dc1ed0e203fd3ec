# An abandonment lost a partition during a rolling upgrade

**Found by** a model's independent test of abandonment.

**Symptom.** The [earlier loss](abandonment-before-committed-activation.md) recurred while only the destination's leader ran release 0.4.0.

**Cause.** That release reports uncommitted ranges. The controller abandoned the source on such a report, and nothing could use the files that its replicas kept.

**Fix.** A leader marks its report with a shard ID that release 0.4.0 ignores. A report without the mark at first vetoed every abandonment, which
[blocked the upgrade](../operations/upgrade-and-removal-wait-for-each-other.md). It now counts once that leader has committed a later entry.
A test of the cluster version would deadlock, since `upgrade finalize` needs the removal.

**Cost.** A controller of release 0.4.0 still has the bug.

**Test.** `SpareShardPolicyTest.abandonsShardOnlyAfterALeaderOfThePreviousReleaseHasCommitted`.
