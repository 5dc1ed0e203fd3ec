# A new controller regarded a running node as dead

**Found by** the simulator (`list-append-deploys`, seed 71000378, on release 0.4.0).

**Symptom.** A destroyed node's replicas were never rebuilt. The controller also missed a second, running node, and two of seven hosts count as an outage.

**Cause.** Reports are deltas. The controller lacked that node's report although the node answered every poll. A first report can answer a poll of an earlier controller on the same node, and acknowledging it skips what only that controller received. An idle node never changes its report.

**Fix.** A parent acknowledges nothing until one report of a child has covered all its live nodes.

**Cost.** None; the frames are unchanged.

**Test.** `SubtreeTest.obtainsNodeReportThatOnlyPreviousControllerReceived`.
