# `reset-expiry-floor` failed while a shard changed its leader

**Found by** `ReleasedWrongTimeTest` on an overloaded machine, once: "shards [0] have no leader", 1.5 s after the nodes' start.

**Cause.** The command repeated a reset that a handover interrupted, but not a survey that met a shard without a leader. That the shard was handing over is inferred; no log was kept.

**Fix.** Such a survey uses the same three attempts.

**Test.** None makes the survey meet a handover on purpose. `ReleasedWrongTimeTest` is unchanged.
