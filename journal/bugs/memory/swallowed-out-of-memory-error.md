# A swallowed OutOfMemoryError lost acknowledged transactions

**Found by** independent testing with large rows, and an independent code review, both by a model.

## How it showed
With the default heap, 12 of 140 acknowledged deletions were lost and one was half applied, while `status` was healthy.
With an injected error, 80,000 acknowledged orders had 79,874 payments. An error on a disk thread left a replica open
that never wrote again.

## Cause
`ReplicaHost.handleFailure` rethrew the error to end the process. That worked only below the loop's own poll. Below a
task or a handler, Netty logged it and went on, and the replica was not even closed. An owner had by then taken a
segment of returns from its link, and its next cumulative acknowledgement covered the ones that it had dropped.

The same assumption held in four other places:

- The agent and the application's loader run in executors, which store an error in a future that nobody reads.
- The handler that halts logged first, which fails on a full heap and blocks on a full pipe.
- A `MalformedDataException` below a peer's frame counted as "nothing has changed", also when it came from the middle
  of applying the frame or of a step-down.
- A dial whose setup threw never reached its callback, so the peer was not dialed again.

## Fix
- `ReplicaHost.handleFailure` first detaches the replica and stops its disk, with two field writes. Only then does it
  report, close and log.
- `FatalFailures` passes an exhausted heap to the thread's uncaught exception handler directly, from replicas, disk
  threads, socket handlers, the agent and the loader. Loop tasks, timers, relays and the agent have no files to be
  reopened from, so any `Error` in them halts.
- `HaltingHandler` halts in a `finally` block, and from a thread of its own after one second.
- `ShardEngine.changeState` turns malformed data after decoding into a failure of the replica.

A function's own failures stay inside `FunctionRunner`, and those of an argument's constructor inside the HTTP call's
future. The acknowledgement of returns is a second defense, with its own entry.

## What did not work
- `-XX:+ExitOnOutOfMemoryError` would also end each leader for one function's oversized array.
- Wrapping every task in the event loop itself: Netty's `execute` is final, so `NodeLoop.execute` wraps and only
  `schedule` is overridden. The tasks of the HTTP front end's forwarding clients go to Netty directly.
- Halting on every `Error` of the loader was the first plan. A jar that fails to link would then end all nodes at once,
  so only an exhausted heap halts there.
- That was still too much. Independent testing of this fix, by a model, deployed a jar whose initializer did not fit in
  the heap, and all nodes halted at once and after each restart. `LoadedApplication` now keeps an initializer's error
  out of the chain of causes (`LoadedApplicationTest.doesNotHaltForInitializerThatExhaustsHeap`).

## Cost
A node now exits where it used to continue, so every way to fill the heap becomes a restart. One small object is
allocated for each loop task.

## Tests
`InjectedFailureTest` attaches an agent to real nodes, throws at ten entry points during transfers, and audits every
wallet. `HaltingHandlerTest` covers the failing and the blocked log. `SimulationTest` interrupts replicas at their calls
of the clock, the network and the disk; that checks that closing and reopening is safe at any such point, and passes
without the fix, because the simulator has its own host.
