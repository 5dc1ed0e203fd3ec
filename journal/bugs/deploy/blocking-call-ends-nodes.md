# One regular expression ended all three replicas

**Found by** the author of [the guards](../../design/function-guard.md), and reproduced by independent stress testing, both models.

**How it showed.** Three calls that matched `(.*a){20}` against 60 characters started on three leaders at once. All three nodes exited
after 10 s. One such call ended one node, and disabled its function for everybody until the next deploy.

**Cause.** The guard's checks are in the application's code, and a matcher calls none of it. The warning to the peers takes 40 to 60 ms.

**Fix.** `CallReplacements` redirects the application's calls to interruptible equivalents.

- `GuardedPatterns` gives the matcher an input that counts a step for each 1,024 reads. Counting each read would have lowered the
  limit of a regular expression from about 100 ms to 50 ms.
- `GuardedPowers` squares and multiplies in steps. It needs no estimate of the time, so it refuses no power in advance.

A bad input now costs about 100 ms each time and causes no quarantine, so ten a second would stall a shard, as twenty runaway loops
already did. `RunawayThrottle` therefore allows each function five timeouts a second on a thread.

**Cost.** A wrapper for each match, not measured. Above that rate of timeouts, the function's valid calls also get `OVERLOADED`: the
guard knows neither the caller nor the partition.

**Not fixed.** [Arithmetic has its own checks](huge-numbers-end-nodes.md). Any other long JDK call, such as a `Scanner`'s, still
blocks every node on which it starts. The quarantine is stored before the nodes exit, so the shard serves once they have restarted.
These general options were reasoned about and not built:

| Option | Obstacle |
|---|---|
| Only one blocked node exits | The others stay blocked, so the shard is unavailable for longer. |
| JVMTI's `StopThread` | JNI references are not valid across foreign function calls, so it needs a native library. The exception can also land in shared JDK state, or after the execution. |
| An agent that instruments the JDK | It slows the server's own use of those classes, and cannot reach an intrinsic. |
| An executor thread that can be abandoned | The abandoned function still holds the row store, and keeps a core busy. |

The guards also still skip the bundled application, and cannot free static fields.

**Tests.** `JdkLoopTest`, `RunawayThrottleTest` and `BlockedNodesTest`, whose `endsAtMostOneReplica` is expected to fail.

**Independent testing of this fix** found that one multiplication of a huge power could still count as blocking, so a power of over 4 million bits now fails at
once. It also found that `Pattern.compile` is quadratic for a long literal of equal characters. That stays open: a limit on a pattern's length would break deployed
jars with long alternations.
