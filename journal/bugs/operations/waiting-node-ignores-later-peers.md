# A node that waited for the first start never noticed its peers

**Found by** a model's independent test of administration. With a `first-start` marker that was deployed again, an emptied node that started during a partition waited forever.

**Cause.** `FirstStartGate` probed the peers once. A restart did not end the mistake: the node's own marker remained, and made it an initial member.

**Fix.** A waiting or restarted node asks its peers, and joins as a lost disk once each of its initial shards has log entries. A running peer is not enough. The nodes of a new cluster see the marker's deletion at
different times, and if two of three joined empty, no shard could elect a leader.

**Cost.** A node of a new cluster that sees the deletion late copies its shards. A node with the only replica of a shard still waits.

**Test.** `FirstStartGateTest`.
