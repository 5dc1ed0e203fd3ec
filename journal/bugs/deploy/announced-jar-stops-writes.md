# The crash of a node with a new `application.jar` stopped all writes

**Found** by independent testing of deploys, by a model.

**How it showed.** One node of three restarted with another jar, and was killed as soon as a peer listed the new version. Until it
returned, every write through the other two got `UNAVAILABLE`: "cannot load an earlier version of the application".

**Cause.** The peers opened the announced version, and only then fetched its parts, which no other node had. Every write is
[compared with the open versions](replaced-jar-executes-twice.md), and none is closed while a node is down.

**Fix.** A node uploads a new jar to its peers before it adds the jar to its history. That precedes the announcement, the node's
`/versions` response and its `VersionCloser`, each of which can open the version elsewhere. If peers report a history but none stores
the jar, the node executes nothing and retries every second. The rules for opening a version and for retries have not changed.

**Cost.** A start with a new jar waits for one upload to up to 8 nodes in parallel, or for the 5 s timeout of an unresponsive one.

**Rejected.** A peer could refuse an announcement until it has fetched the parts. That covers only one of the three paths, and
the peer would go on executing without knowing the jar.

**Still open.** A node that finds no peer up at its start runs its jar, and uploads it at most a second after a peer has reported a history.
A peer that starts meanwhile reads the version and then fetches it. After a crash between those two steps, that peer refuses writes until
the node returns, also for shards with no replica on it. `UnuploadedJarTest` shows that with three servers and a mock of the crashed node,
and is expected to fail.

No fix was attempted. By reasoning, withholding the history until the upload would deadlock nodes that all start with a new jar, and a
peer that ignored a history without its parts would go on executing without knowing the jar.

**Test.** `ReplacedJarUploadTest`. All three cases failed without the fix.
