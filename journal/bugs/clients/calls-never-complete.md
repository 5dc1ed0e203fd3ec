# Java calls and exports never completed

**Found by** independent testing of the clients and a code review, both by a model.

**Symptom.** Futures stayed incomplete after their timeout and after `close()`, and a thread in `call()` blocked for ever:
- A callback threw a checked exception or an `Error`. The 50 calls that expired behind it were lost.
- `close()` ran during an export.
- A cluster was restored from copies that predate an `add-node`, and a call then timed out.

**Cause.** `ClientCore` moves calls into local lists before it reports them, so anything that was thrown through it dropped
them, and `CoreDriver` then set no timer. Netty only logs what a task throws, which on a node also hid an `OutOfMemoryError`.
An export has a core of its own, which `close()` did not know. `ConnectionPool` looked up a node that the newer directory lacked.

**Fix.** `CoreDriver` keeps every call in `IncompleteCalls` until its callback starts. If anything is thrown through the core,
it closes the connections, fails all calls with `UNAVAILABLE`, and creates a new core with the same settings and known nodes.
A call that was ever sent is `UNKNOWN`, so no answer depends on the interrupted core's state. An `OutOfMemoryError` also goes
to the thread's uncaught exception handler. `close()` and the end of the event loop fail what remains, exports included. Whatever
a callback or a result's constructor throws affects only its own call. The pool keeps the addresses that a directory drops.

**Cost.** Three references for each call. A replacement fails calls that could have succeeded, and occurs at most every 100 ms.

**Rejected.** A `finally` at each site cannot repair the counters and queues that an `Error` leaves half updated.

**Tests.** `CallCompletionTest` and `RestoredDirectoryTest`.
