# The upgrade from b3c411d could forget a version, and a retry executed twice

**Found** by independent testing of upgrades, by a model.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The first node to start has a redeployed `first-start` marker | That release left no `first-start.done`, so the node took the cluster for a new one, without the earlier home of transfers | A node that has an `application` directory makes no first start | `ReleasedDataTest.paysOnceAfterUpgradeWithRedeployedMarkers` |
| The first node to start had missed a deploy | Only that node read its stored deployments | Every node without a history adds its own, and announces those that are new | `RetainedVersionsTest.retainsVersionOfTheFirstReleaseThatOnlyALaterNodeHasStored` |

A version that is announced late must be told from one that has expired, so every expired version now keeps its entry.

**Cost.** The list of retained versions grows by one entry for each deploy, like the nodes' histories.

**What remains.** Until a node that has stored such a version has started, no node knows it.
