# Leads about connections and memory that led to no change

Models' independent tests left these leads.

| Lead | Result |
|---|---|
| Nested relay frames cause unbounded recursion | Refuted. `RelayFrame.decodeFrame` accepts only calls or an export as the payload (`RelayedFrameFilterTest.rejectsNestedRelayFrame`). |
| A call that waits for a lookup commits after a revocation | [Fixed before](queued-calls-after-revocation.md) |
| A token on a public route keeps its limits after a revocation | [Fixed before](revoked-token-on-public-route.md) |
| A restored node serves rows to a revoked token | [Fixed before](backup-session-without-leader.md) |
| A full list of tokens prevents a rotation | Fixed before: `TokenList` leaves space for it |
| Replaced jars stay in the heap | Not reproduced. After 4, 9 and 14 deploys of a jar that expands to 60 MiB, a node had two class loaders and 89 MB live. |
| Formatting the metrics of hundreds of replicas delays calls | Open; see below |

One node led 500 shards on four shared cores. A scrape had 48 MB and took 2 s, with young collections of up to 140 ms. The slowest call took 0.7 to 1.8 s during scrapes, and 0.4 to 0.7 s without.
Formatting one shard at a time shortened the collections to 16 ms, but allocated far more, took 5 s, and left the calls as slow. It was not kept.
