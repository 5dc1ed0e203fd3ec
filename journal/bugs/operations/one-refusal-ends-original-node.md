# One peer's name resolution ended the original node

**Found by** a model's independent test of administration. One peer resolved a node's name to a duplicate, and the original, which had the data, exited with 78.

**Cause.** A single refusal counted as proof that the process was the duplicate.

**Fix.** A refused process probes its own address, and otherwise keeps dialing. `DuplicateDetector` stops it once most of its peers have refused it within 3 s, or if it started without data and no peer has accepted it 3 s after the first refusal.

**Cost.** A duplicate with copied data that resolves the name to itself keeps running while only a minority refuses it.

**Tests.** `NodeIdentityTest.restartedOriginalSurvivesRefusalsOfOnePeer`, `DuplicateDetectorTest`.
