# A node with a stalled disk took over 12 s to exit

**Found by** a model's review of the code. With a pending HTTP write, a node exited 12.2 s after SIGTERM.

**Cause.** The three steps of `Node.drainNode` had separate timeouts, whose sum was 14 s.

**Fix.** They also share one deadline. **Cost.** After a call that lasts its whole timeout, the last write of the witness records has less than its 2 s.

**Test.** `reproductions/found/tools/stalled-disk-delays-exit`. CI has none, since it would assert a speed.
