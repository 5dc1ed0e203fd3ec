# The console omitted the directory

**Found by** independent testing of the console in a browser, by a model.

**Symptom.** With nodes 1, 3 and 4 of five killed, the page did not mention that the directory was down. The node map ignored its replicas.

**Cause.** The page lists four problems, and the directory, which has the highest shard ID, came last within its severity. The node
map read only the data shards.

**Fix.** The directory comes first within a severity, in `status` too. A node's color includes its replica of the directory, and the
map names the directory's leader. A node without the application is degraded there, and no longer adds the version -1.

**Cost.** None.

**Test.** `ConsoleFiguresTest`. Its first version stopped three mock nodes, which left the smaller directory of the mock a majority.
