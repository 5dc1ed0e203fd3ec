# A backup did not fit an equal cluster whose replicas were placed differently

**Found by** a model's independent test of the archive. It was a known issue. The largest of three shards shared one of two nodes with another.

**Cause.** The restore paired the general shards by their order, whatever their sizes and nodes.

**Fix.** `RangeFitter` measures the row memory of about eight ranges per shard, by inserting the merged rows into a row store. File sizes would mislead, since they include results
and replaced values. `RangePacking` then moves or swaps ranges between general shards while that relieves a node or a shard above 90%. It also applies if the numbers of shards differ.
A node's status now has its `rowMemoryBytes`.

**What remains.** The search is local, and moves neither replicas nor dedicated shards, so it can miss an assignment that fits. Files below a fifth of a node's memory are not measured.
The restore then fails while it loads, and says why.

**Cost.** The first command reads the whole backup once more, also with `--slice`, if its files exceed that fifth and the nodes host different shards.

**Tests.** `RestoreFitTest`. `RestoreCapacityTest.failsAtOnceIfNodesLackMemory` now limits all nodes, since a restore can avoid the full ones.
