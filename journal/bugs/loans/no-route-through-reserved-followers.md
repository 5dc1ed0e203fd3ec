# Loans never went through the followers of an isolated shard

**Found by** a model's independent test of the on-sale. With three reserved nodes, a cut between the event's leader and the general nodes stopped all purchases until it ended.

**Cause.** `Intermediaries` tried only relay candidates. Reserved nodes with rows, leaving nodes and an avoided zone are none.

**Fix.** Once all candidates have failed, or four of them, any serving node can forward. Those that share a shard with an endpoint come first, because a leader with a quorum reaches a follower.
They are tried even while suspected, since a link's timeout makes its node suspect all replicas of the other shard.

**Cost.** While a leader is unresponsive, its followers forward loans, or the probes for it.

**Test.** `ReservedIntermediaryTest`, with 6 to 70 simulated nodes.
