# Stopping a runaway function

**Problem.** A function that loops or allocates without bound blocks its shard's thread. The followers elect a new
leader, the client retries there, and every replica fails in turn. The JVM can no longer stop a thread, so the code must
stop itself, well within the 200 ms election timeout, without slowing ordinary calls.

## Where to count

| Option | Result |
|---|---|
| A static countdown at every back edge | Reasoned only: all shard threads would write one cache line. |
| A countdown in a local variable | Reasoned only: nested calls with short loops, and recursion, never reach it. |
| A `MutableCallSite` that the watchdog flips | Reasoned only: free, but every 10 ms stall would deoptimize the hot code. |
| A flag that a watchdog sets once an execution spans two 10 ms ticks | Chosen. Steps are counted only from then on. |

The flag's cost depends on where it is read. The figures time the ticketing functions against a `HashMap`, with the
monitor's calls and nothing else of the engine: best of 40 rounds per process, 3 or 4 processes alternating with the
uninstrumented classes, on 8 cores that others were loading. Uninstrumented, a paid order took 180 to 317 ns (median
201) and a rejection 14 to 24 ns (median 16).

| The flag is read at back edges and | Paid order, ns | Sold out, ns |
|---|---|---|
| every method entry (one process finished) | 295 | 31 |
| every entry, with a plain read instead of a volatile one | 264 to 300 | 26 to 35 |
| the same, except in leaf methods | 213 to 318 | 24 to 38 |
| the entries of lambdas and of methods that can reach a cycle of the jar's call graph (chosen) | 218 to 250 | 25 to 27 |

I guessed that the volatile read was the cost; the plain read disproved that. The remaining 10 to 20 ns are not zero, so
the bundled application is not instrumented. The effect on a whole cluster was not measured.

## Not failing an innocent function

- The watchdog charges the thread's CPU time, so a paused process is not charged, and skips ticks that loaded a class.
- That was not enough. Creating an event of 2,000,000 seats takes 80 to 280 ms in a cold JVM even uninstrumented, and
  was stopped in 2 of 3 runs although a million steps were required. No limit below the election timeout admits it. So a
  function's first three timeouts in a process are not stored: the call gets `OVERLOADED`, or stays scheduled, and its
  retry runs compiled code. With the cheaper instrumentation that call timed out in 0 of 4 runs.

## What else could stop the shard

- A round of 32 slow calls would outlast the timeout even if each is stopped. An execution that spans a tick therefore
  ends the executor's time slice.
- One large array exhausts the heap before any tick, so array sizes are charged before the allocation.
- The JDK can allocate on a function's behalf. `-XX:+ExitOnOutOfMemoryError` would turn that into an exit of each leader,
  so it is off, and an `OutOfMemoryError` in a replica's own code ends the process instead.

## Loops in the JDK

I assumed that the body of a loop in the JDK is always a lambda. `LongStream.iterate(1, App::negate).max()` disproved
that: it hung one leader after another, and as a scheduled call did so again after a restart. Counting the entries of
referenced methods would still miss `Math::negateExact`, so each method reference is rewritten as a lambda. Methods
that override one of the JDK count their entries, and generated streams count their elements. All 10 loops of
`JdkLoopTest` ran into its timeout before.

## Calls that cannot be interrupted

| Option | Result |
|---|---|
| Log an intent before each execution | Reasoned only: needs no timing assumption, but costs a round trip per call. |
| A new leader runs calls on a thread that it can abandon | Reasoned only: two thread switches per call, just when the backlog is greatest. |
| JVMTI's `StopThread` | Not tried: it needs native code, and can leave shared JDK state inconsistent. It alone would also save the first node. |
| Blame the request ID | Reasoned only: reads have none, and the next request has the same input. |
| A setting in the directory, or a frame on the peer connections | Reasoned only: the blocked loop can own both. |
| The watchdog reports the function over HTTP, from other threads | Chosen. |

The report must precede the election, because a new leader runs a scheduled call at once. That is too early for a
verdict: in each of 3 test runs, a node that had just started also suspected an innocent execution. So a suspicion only
defers calls and expires, and a quarantine needs far more CPU time. With three nodes and the test on 2 cores of a loaded
machine, without TLS, the peers had the suspicion 39 to 62 ms after the call began (12 reports of 6 calls), against an
election timeout of 200 ms.

A call of 300 ms ends by itself, but its leader is deposed before the failure commits, so it would circulate for ever.
That is the reason for the temporary quarantine. Arguments and body are quarantined separately, so that a quarantined
body does not keep the HTTP front end from finding a stored result.

The first complete test hung in the deploy of the fix: the comparison of home partitions runs the old constructor on
sample arguments, and one sample was the blocking input. That comparison now has a timeout.

The monitor's calls for one request (two executions, nothing else) took 6.6, 12.1 and 10.2 ns before and 14.7, 13.8 and
8.6 ns after: best of 200 rounds, in alternating processes on a loaded machine. The added flag reads in method references
and callbacks were not measured.

**Not solved.** Calls that start on several nodes within the report's delay block all of them until they exit. A stream
of interruptible runaway calls costs at least 50 ms each, and there is no circuit breaker for those.
