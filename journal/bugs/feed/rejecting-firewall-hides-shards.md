# A stream omitted the shards behind a firewall that rejects connections

**Found by** a model's independent test of [an earlier fix](stopped-nodes-count-as-a-partition.md). For over 80 s, a node of the minority sent only cursors while the majority committed.

**Cause.** `ServingShardMonitor` took a refused connection as proof of a stopped node. A firewall can answer in the same way, and a proxy accepts connections as a paused node's host does.

**Fix.** Every unreachable node can be beyond a partition. The hosts' answers decide only for a stream with withheld changes whose node reaches exactly half of the nodes.

**Cost.** Stopped nodes end streams about every 25 s, and their consumers continue from the cursor. While most nodes are stopped, that includes streams with withheld changes. Their files are pinned against
`changeRetentionMs`, but not against the limits on bytes. A pin against those would let a borrower's outage fill the owner's disk.

**Test.** `ChangeFeedTest.assumesThatACutOffMinorityServesWhileNoChangeIsWithheld` and its neighbors, and `reproductions/found/connections/stream-omits-shards-behind-rejecting-firewall`.
