# With the former command, an upgrade and a removal wait for each other

**Found by** a model's second independent test of abandonment. **It is not fixed.** It is a regression of [the wait for upgraded leaders](../recovery/abandonment-during-upgrade.md), which stays because the former bug lost data.

**How it shows.** `remove-node` waits until no leader runs 0.4.0, and that release's `status --check` fails while the spare shard has no leader.

**Cause.** The exemption of a waiting spare shard is in the command, which the manual upgrades after the nodes. The changelog now says to upgrade it first.

**Test.** `reproductions/found/spares/upgrade-and-removal-wait-for-each-other`.
