# Slow peers made frames for healthy peers drop

**Found by** a model's review of the journal, which named it as a cost of the [limit of unsent frames](unsent-peer-frames.md).

**Symptom.** In a test of `PeerSendLimit`, 60 slow peers kept the pool full, and a fast peer got no frame above 64 KiB.

**Cause.** Every peer could take 1 MiB of the pool's last quarter, again and again.

**Fix.** An account times its backlog. A peer whose backlog has taken over 1 s to leave gets nothing of that quarter, until a later backlog leaves faster.

**Cost.** One or two clock reads for each backlog above 64 KiB. A peer is known to be slow only after one backlog, so many peers that become slow together still fill the pool until those have left.

**Test.** `PeerSendLimitTest.servesFastPeerWhileSlowPeersRefillTheirQueues`.
