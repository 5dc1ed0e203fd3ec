# A request executed twice through a node that had missed a deploy

**Found** by independent testing of the core, by a model. a1e7bf5d has it too.

**How it showed.** A deploy dropped a constructor's normalization of the home key, for a value that no sample has. A request went to a node that
was cut off during that deploy, and its retry to another node. After the links had healed, both attempts had executed.

**Cause.** A shard compares the homes of encoded arguments, and only a front end can encode the JSON for each version. One that does not know a
version cannot look the request up under it, and nothing told the shard so. A delayed attempt had the same race without any fault.

**Fix.** A forwarded write names the newest version that is known to select the same home for it: the staged one, or else the front end's own. A shard
that runs a later version returns a stored result, and otherwise refuses the write without storing anything. The later version's lookup is answered only
by a shard that runs it, so no such write can follow that lookup.

**Cost.** 12 bytes for each HTTP write. During a deploy, each is encoded once more. Those whose home changes, and those that wait from before the
staging until the shards switch, get `UNAVAILABLE`.

Configured jars all have version 0, so a rolling replacement of `application.jar` needed [another fix](replaced-jar-executes-twice.md).

**Test.** `OutdatedFrontEndTest`.
