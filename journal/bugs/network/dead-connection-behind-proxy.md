# Behind a TCP proxy, a dead connection between nodes was never replaced

**Found by** independent testing, by a model.

**Symptom.** Three nodes each had HAProxy in front of them, and a firewall dropped the packets of the established connections behind the proxies.
No shard had a leader after 420 s, although new connections worked. `status` called every restart safe, because the nodes still counted as connected.

**Cause.** Nodes left dead connections to the kernel's timeouts, which cover one TCP hop. The proxy acknowledged every byte.

**Options.** Nine classes already time out a peer, but each asks about a shard or a route, within 100 to 500 ms. None may close a connection, since a shard
without a leader looks the same to them, and merging them would not have answered this question. Regular pings would add packets to every connection,
and would wait behind a large frame on a slow link.

**Fix.** The Java client's rule became `ResponseDeadline`, which nodes now use too: a connection is dead if it owes a response and delivers no byte for 3 s.
Its closing reaches the other classes as any disconnect does, so they are unchanged. Between nodes not every frame has a response, so an end that has received
bytes and sent nothing acknowledges them after 1.5 s (`KeepAliveMonitor`). A busy connection gets no further packet, and an idle one a probe every 20 s.
Each connection is judged alone, since two nodes can have two, and only one may be dead.

**Result.** The same scenario served all deposits again after 8.0 s.

**Cost.** A node that pauses for over 4.5 s now loses its connections, and repeats their handshakes. That was not measured in a large cluster.

**Tests.** `UnresponsivePeerTest`, `KeepAliveMonitorTest`.
