# A retry executed twice during a rolling replacement of `application.jar`

**Found** by a review of the journal, by a model.

**How it showed.** The new jar's constructor mapped the same JSON to another home partition, for values that no sample has. With
three nodes in one process, a request ID executed twice in four ways:

1. One front end had missed the announcement of the new jar, and looked nothing up.
2. Both knew both jars, and both looked the request up before either executed it.
3. An attempt that the old jar had encoded arrived after the replacement had ended.
4. Two new jars started without knowing each other, and the old one refused the arguments.

**Cause.** The [fence of a deploy](outdated-front-end-executes-twice.md) orders versions by their numbers, and all configured jars have
version 0. A shard's own lookups need no order, but they compare only equal arguments, and only if both leaders know both jars.

**Fix.** Where the jars disagree, nothing executes. A node always knows the jar that it replaced, and that jar stays open until every node has
reported another.

- While another configured jar is open, a front end only looks up a request that it encodes with other arguments and another home (1, 2).
- A forwarded write lists the open jars with which it was compared, and a leader with any other jar refuses it (3).
- A node repeats its announcement every second until all nodes have confirmed it. Until then, its front end refuses what another version
  refuses (4), and its leaders execute only calls for which all versions select the same home. That covers a leader that was cut off.

Three smaller gaps came from reading the code. A leader now discards the calls that it decoded ahead before an announcement. A node reopens the
jar that it ran before its restart. Any node has the directory open an announced jar, which otherwise stayed open on that node for ever.

**Cost.** An HTTP write has 1 more byte, and before the first deploy 8 more for each open jar. Requests on which the jars disagree get
`UNAVAILABLE` or `OVERLOADED` until the replacement ends. If a node is down, so do the functions and arguments that only one jar accepts, until that
node returns or is removed. `deploy` has neither delay.

**Rejected.** Refusing every write that another jar has encoded needs no list, but stops most HTTP writes during each replacement.

**Tests.** `ReplacedJarRetryTest`, `LookaheadDecoderTest.ignoresCallsThatWereDecodedBeforeAnotherJarWasAnnounced` and
`RetainedVersionsTest.opensAClosedVersionThatTheNodeRanBeforeItsRestart`. A leader that misses an announcement is tested only by the refusal on the other side.
