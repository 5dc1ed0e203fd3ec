# Closing many watches of one read blocked the Java client

**Found by** a model's independent test of limits.

**How it showed.** After 100,000 equal watches had closed, the client's thread was busy for about a minute. A node's HTTP watches use the same code.

**Cause.** Since [the fix for the memory of watches](watches-exhaust-heap.md), each close searched the read for an open watcher, past all closed ones.

**Fix.** The search discards the closed watchers that it visits, so all searches together take linear time.

**Test.** `WatchTableTest.discardsClosedWatchersThatItsSearchVisits`.
