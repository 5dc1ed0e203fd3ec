# What would make an ordinary server cheaper

Six local nodes shared four cores with the generator, at 667 uniform background calls/s each, without TLS, with only the C1 compiler, and
unaudited. The variants ran alternately, twice. Figures are per node, and only their ratios are meaningful.

| Variant | Loops and disk threads, % of a core | Their wake-ups/s | Packets/s |
|---|---|---|---|
| Default: 6 shards, 2 loops | 46; 45 | 3,440; 3,280 | 2,630; 2,560 |
| One loop | 45; 45 | 2,420; 2,910 | 2,470; 2,640 |
| `batchIntervalUs=4000` | 45; 46 | 2,970; 3,140 | 2,430; 2,430 |
| 2 shards | 32; 34 | 2,060; 3,130 | 1,890; 2,280 |

Only a third as many shards as nodes gains much: 28% of the CPU time. The default is unchanged, because each leader would then carry three
times the calls, and that was not measured at a high rate.

One log per node was not built. It saves a sync only where two overlap, and 700 syncs a second of 0.3 ms rarely do (an estimate). A longer
deferral of the spare follower was not built either: at real commit latencies it is already above 20 ms.
