# A cluster that a1e7bf5d had restored never served after the upgrade

**Found by** independent testing of upgrades, by a model. It was a regression of [the ID origin's shift](../clocks-and-ids/restore-repeats-ids.md), and never released.

**Symptom.** After the documented upgrade, no data shard of such a cluster kept a leader. Nothing was lost.

**Cause.** The row with the origin of the IDs had gained a second number, and each new leader failed to read it from a row of 8 bytes. Only
a restore wrote that row, so no fixture had it.

**Fix.** The second number is optional. A comparison of all records, enums and hand-written readers with those of a1e7bf5d showed no other stored
format that had changed without a version or a default.

**Test.** `LegacyIdOriginTest`.
