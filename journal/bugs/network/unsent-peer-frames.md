# Unsent frames had no limit for the node

**Found by** a code review, by a model. No real node was seen to fail.

**How it showed.** Ten peers that did not read held over 256 MiB of one node's buffers in `UnsentPeerFramesTest`.

**Cause.** Each connection had a water mark of 32 MiB, and each link without a connection one of 1 MiB. Nothing bounded their sum, and
either could be passed by a frame of 32 MiB.

**Fix.** `PeerSendLimit` counts a frame from its link until the socket accepts it, or the connection or dial fails.

- A peer's threshold is the unused part of 96 MiB, as in a switch with a shared buffer. One or two slow peers keep their 32 MiB, and more
  converge to equal shares.
- The threshold is at least 1 MiB until the total is 128 MiB, so a peer that reads gets its frames beside slow ones.
- Each peer can always queue 64 KiB, for heartbeats and acknowledgements.

A refused frame counts as `SEND_QUEUE_FULL`, like one above the water mark, so senders needed no change.

**Cost.** A promise and four counter updates for each frame, which was not measured. Dozens of slow peers could
[hold all 128 MiB](slow-peers-fill-send-pool.md).

**Rejected by reasoning.** The clients' `UnsentByteLimit` treats any unsent byte as a backlog, and a healthy peer has some until each
flush. A single limit without thresholds would let four slow peers stop all heartbeats.

**Tests.** `UnsentPeerFramesTest`, which failed before, and `PeerSendLimitTest`.
