# A change feed that was cut off never found the replaced nodes

**Found by** a model's independent test of the archive. `hotshard changes` was cut off while all nodes were replaced. It then tried only the removed ones, although its cluster file listed the new ones.

**Cause.** A feed has a connection pool of its own, and only the client's pool read the `NodeSource`.

**Fix.** Both use `NodeSourcePoller`.

**Cost.** One timer for each open feed.

**Test.** `RunningCommandsTest.feedThatWasPausedDuringTheReplacementReadsTheClusterFileAgain`.
