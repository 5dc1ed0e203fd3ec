# Large calls to an unavailable shard delayed a TypeScript client's other calls

**Found by** a model's independent test of the clients. Small calls to a serving shard took 3.5 s.

**Cause.** A call of 1 KiB or more waits in a request of its own. Those requests took all connections, and each added 5 ms to the delay of every batch.

**Fix.** They have their own connections, and do not count toward that delay.

**Cost.** Up to 512 connections to a node. Large calls to serving shards still share 256 connections with those that wait, because the client does not know a call's shard.

**Test.** `bad-node.test.ts`.
