# `status` asked for more nodes than a shard needed

**Found by** independent testing of the console in a browser, by a model.

**Symptom.** With two of three nodes paused, the advice was to bring both back. The shard resumed with one.

**Cause.** The advice assumed that an unreachable node restarts, and so returns unverified.

**Fix.** It also says how many of them suffice if they have not restarted.

**Rejected.** Telling a pause from a crash by the error of the request: a firewall can refuse a connection to a running node, and a
machine without power times out.

**Cost.** None.

**Test.** `ConsoleFiguresTest.advisesSmallestSufficientNumberOfUnreachableNodes`.
