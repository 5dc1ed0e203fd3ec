# The console showed stale rows, ambiguous numbers and traffic that it had not measured

**Found by** a model's independent test in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| With a digit selected, the Shards table stayed "healthy" after two of three nodes were killed | A panel with a selection was not updated | `replaceContent` replaces only the nodes that differ |
| "Nodes unsafe to restart 0" meant node 0 | A single ID had no noun | It reads "node 0" |
| After a disconnection, the charts drew steady traffic over an outage | Another page had kept the node's baseline recent, so the next snapshot had rates | A snapshot says which time its rates cover, and the line breaks where more than one snapshot is missing |
| A paused function was never named, and its writes counted as `invalidCall` | The snapshot lacked the pauses, and a refused write is an `InvalidCall` | Maintenance lists the pauses. Writes count under their function, and so do reads, which were not counted at all. |

**Cost.** One comparison for each counted reply. A selection ends when its own text changes. The snapshot's version is 5, so an open page asks for a reload after an upgrade.

**Tests.** Four tests in `console.test.ts`, from "updates a table in which text is selected" on.
