# Old and new names

A review found names that denoted two product classes, plural nouns that hid a class's job, and metaphors. Earlier entries use the old names.
Of each pair, the class outside the public API was renamed. Names in stored data, metrics, settings and status output did not change.

| Old | New |
|---|---|
| `engine.Leader` | `ShardLeader` |
| `engine.call.Call`, `FunctionCall`, `ExportCall` | `ExecutorCall`, `TransactionCall`, `ExportPageCall` |
| `engine.link.Segment` | `StreamSegment` |
| `replication.SendWindow` | `AppendWindow` |
| `cluster.tree.Subtree` | `PollingSubtree` |
| `client.core.Cancellations` | `CancellationCallFactory` |
| `bench.cli.Summary` | `SummaryFormatter` |
| `Loans`, `Moves`, `Histories` | `LoanManager`, `MoveManager`, `HistoryTracker` |
| `engine.request.Requests` | `RequestDeduplicator` |
| `CrowdDetector`, `CrowdLoad`, `hasCrowd` | `FanInDetector`, `FanInLoad`, `hasHighFanIn` |
| Detour | Indirect route |
| `INVITATION` | `CONNECT_REQUEST` |

Some classes of `bench` and `testkit` still share a name with another class, such as `Workload` and `Verdict`. "Crowd" remains where it means many buyers, and "epoch" still has five meanings.
