# The warm-up stopped its own scratch shard, and waited until its limit

**Found** by a model's independent test of the operator's tools, and again by a model's benchmark of this release's fixes.

**How it showed.** In 3 of 9 starts of eight nodes, `local start` took 124 s instead of 52 s, with idle CPUs and no warning.
In the one traced start, a warm-up ended at `warmUpMs`. Just before, scratch node 2 deleted its replica of shard 2.

**Cause.** The relayed stage restarts scratch node 1, waits for one burst, and stops node 2 so that an arbiter joins. If node 1 was not
yet verified, a shard on both nodes had no quorum. Ten bursts then each waited for the calls' timeout of 10 s. Meanwhile the controller
rebuilt node 2's replica of shard 2 elsewhere, which explains the deletion.

A delay of 100 ms in each listing of a replica's directory reproduces the stall and that rebuild. The benchmark's own stall was not
reproduced without the delay, so its cause is inferred from the trace. The race is close: once the JIT was warm, verification mostly preceded
the burst's end by less than 100 ms. It is not a regression, as far as measured: verification took a median of 221 ms in 0.4.0 (54 restarts)
and 220 ms before this fix (56 restarts).

**Fix** (`WarmUp.replaceNodeWithArbiter`). The step stops no node until all scratch replicas are verified, and is tried again in the next
cycle. While the node is stopped, the deadlines are checked before each burst.

**Cost.** One status query per scratch node and attempt.

**Test.** `WarmUpTest.stopsNoNodeForArbiterWhileRestartedNodeIsUnverified`.
