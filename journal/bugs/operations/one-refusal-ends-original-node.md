# One peer's name resolution ended the original node

**Found by** a model's independent test of administration. One peer resolved a node's name to a duplicate, and the original, which had the data, exited with 78.

**Cause.** A single refusal counted as proof that the process was the duplicate.

**Fix.** A refused process probes its own address, and otherwise keeps dialing. `DuplicateDetector` stops it once most of its peers have refused it within 3 s, or if it started without data and no peer has accepted it 3 s after the first refusal.

**What went wrong.** A further independent test found two regressions. With one replica per shard, a copy and its original each got one refusal, and both acknowledged writes. And a replaced machine never exited
once its cached peers had been replaced too. So a node with a sole replica stops at the first refusal, as in 0.4.0, and one with data stops after 30 s in which no peer accepts it. An acceptance from before a pause at first counted for ever, which a third test found.

**Cost.** With several replicas, a duplicate with copied data that resolves the name to itself keeps running while one peer accepts it and only a minority refuses it.

**Tests.** `NodeIdentityTest.restartedOriginalSurvivesRefusalsOfOnePeer`, `DuplicateDetectorTest`.
