# A resume overtook the rollback on returning nodes

**Found** by a model's independent check of clients' records.

**How it showed.** Two replicas missed `deploy --rollback` and `function resume`. When they returned, their shard committed up to 20 calls with the withdrawn code.

**Cause.** A node received both settings together. It ended the pause at once, and loaded the jar later.

**Fix.** `PauseTracker` adds paused names at once, and removes them only for a catalog that is as new as the deployment of the same cluster state. A node can restart between
the two steps, and then does not know the earlier names. If its cached state has the setting, it executes nothing until it has that version.

The same review found that a node which could not load the current version acknowledged a pause that its replicas ignored. They now take it.

**Cost.** None in a format. A node that restarts during a deploy can execute later, by the time to load the jar.

**Tests.** `PauseTrackerTest`; `CatalogUpdateTest.pausesFunctionOnNodeThatCannotLoadCurrentVersion`.
