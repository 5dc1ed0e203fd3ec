# A retry executed twice after a deploy that changed its home partition

**Found by** independent testing of time and request IDs, by a model. The case of rare arguments was a documented limit.

**Symptom.** A transfer of 100 cents credited 200. `deploy` had accepted a version with another `homeIn`, because the
change affected few arguments, because no sample passed the selector, or because one node's clock had once been ahead. The
retry of a rebuilt Java client then went to a partition that had no result.

**Cause.** Only `HomeComparison` protected such retries, with samples, and the nodes' clocks chose the versions to compare.

**Fix.** The shard decides from the call's own arguments.

- The deployment lists the retained versions, each with the greatest ID timestamp that it can have executed. That bound is
  infinite until `VersionCloser` has asked every shard for its version and time. The answer waits for a commit like a read,
  and a shard admits no ID that is more than 60 s ahead. The lowest expiry floor of the shards expires an entry.
- For an ID within a bound, `CallDecoder` runs that version's selector. If all agree, the call proceeds at once.
- Otherwise it waits while its node looks the ID up in the other partitions. A shard answers a lookup only if it runs at
  least the asking version, so an old version cannot execute the request afterwards.
- Configured jars all have version 0, so that rule cannot order them. The call is therefore listed as waiting before it
  looks elsewhere, and a lookup that finds such a call cancels it. Of two concurrent attempts, at least one sees the other.
- A call whose client selects another partition than the deployed version is looked up there before it is refused.
- A bundled application has no jar to keep. One whose homes change declares the old selectors as a `RevisedApplication`.

**Cost.** For about a minute after a deploy, and for older IDs, each write is decoded once more for each such version. Other
writes pay one comparison. The deployment and a backup's `application.json` have format version 2, and a lookup carries a version.

**Rejected.** Comparing every retained version for 24 hours needs no bound, but 40 deploys would cost 40 decodes for each
write. A tombstone in the old partition breaks with a rollback, after which both partitions can hold one. Letting a lookup
wait for a waiting attempt deadlocks two attempts that look at each other.

**A regression of this fix,** found by independent testing of it: the upgrade reopened every configured jar that the history
named, also one that had expired and was on no disk, so all writes were refused for a minute and backups for a day. Such a jar
now keeps its bound (`RetainedVersionsTest.reopensNoConfiguredJarThatTheEarlierReleaseHadExpired`). That did not suffice for
backups, because the shards' floor can lag behind the bound; they omit it if no node has it (`archivesNoJarThatHadExpiredAndIsOnNoDisk`).

The same testing found two more:

- With one shard down, the lookups for it took all of a leader's room for waiting calls, and stalled the transfers of healthy
  shards. `LookupLimiter` allows 256 unanswered lookups for each shard (`LookupLimiterTest`).
- A node that went back to a closed `application.jar` reopened it only through the directory. With that down, a retry executed
  twice. Nodes now open an announced version themselves (`opensAClosedVersionThatANodeAnnouncesWithoutTheDirectory`), and
  the node executes nothing before its announcement (`executesNothingUnderAReplacedJarBeforeTheOtherNodesKnowIt`).
  A node that misses it has [its own entry](../deploy/replaced-jar-executes-twice.md).

**Limits.**

- If a rebuilt Java client's constructor changes the values, the original ones never reach the cluster. No server can tell.
- For [IDs that no earlier version has executed](quarantined-constructor-skips-lookup.md), a quarantined constructor counts as refusing the arguments. Otherwise the deploy of its fix would not take effect for a
  minute. The same holds for one that [exceeds its CPU limit](constructor-timeout-skips-lookup.md).
- Entries that a1e7bf5d wrote have only the nodes' clocks. The latest of those counts, plus a whole retention period.
- A release that changes a bundled home partition without declaring a revision is still not detected.

**Tests.** `RetryAcrossVersionsTest`: `returnsFirstResultAfterHomeChangeRollbackAndRestart` and
`executesConcurrentAttemptsOnceWhileShardsRunDifferentJars` executed twice before. `RetainedVersionsTest` covers the bounds
and the lookup's version.
