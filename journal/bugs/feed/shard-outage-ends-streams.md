# A shard's outage ended the HTTP streams of healthy shards

**Found by** a model's independent test of the feed's consumers. While a borrower was down, a current TypeScript feed paused for 11 to 14 s again and again, or failed with `CURSOR_EXPIRED`.

**Cause.** A stream ended whenever [one shard was unreadable](stream-omits-unreachable-shard.md) for 15 s, also if no node could read it. That discarded the withheld changes, which the next stream had to replay from a log that could be gone.

**Fix.** Once a shard has failed for 5 s, `ServingShardMonitor` asks up to three reachable nodes whether it serves. The 15 s count only while one of them says so, so the end of an outage ends no stream either. A node that reaches fewer than half of the nodes assumes that it is cut off.

**Cost.** A stream leaves a node that is cut off about 10 s later. While a stream lacks a shard, its node and those peers survey the cluster every 3 s. Streams still end while most nodes are down.

**Test.** `FeedAvailabilityTest.reportsNoShardDuringOrAfterAnOutageForAllNodes` and `ChangeFeedTest.asksOtherNodesWhetherAShardServes`.
