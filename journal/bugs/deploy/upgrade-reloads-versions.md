# For a minute after the upgrade, each write reloads earlier jars

**Found by** independent testing of [the version cache](retained-jars-exhaust-heap.md), by a model. That cache introduced it.

**How it showed.** Ten builds of a jar whose initializer allocates much garbage were deployed on a1e7bf5d. For 60 s after the upgrade,
each write took about 1 s instead of 8 ms. Twelve builds of the ticketing jar did not show it.

**Cause.** The history of a1e7bf5d does not say when a version stopped executing, so each version of the last 24 hours may have
executed any ID up to 60 s after the upgrade. The cache charges a version for all that its initializer allocated. If they do not all
fit, each write loads them in turn.

**Fix.** Those versions have not run since the upgrade, so the shards' greatest stored or expired timestamp bounds their IDs, without any node's
clock. They are closed at that bound, within a few seconds of the start.

**What remains.** Writes are slow until then, and so is a retry of an older ID.

**Test.** `UpgradeReloadTest` counts the reloads.
