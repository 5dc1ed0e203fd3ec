# A stalled log collector hung every node

**Found by** independent testing of operations, by a model.

## How it showed
With their output on full pipes, the nodes answered nothing, and SIGTERM did not end them.

## Cause
Event loops wrote to the error output themselves, under one lock.

## Fix
`QueuedErrorStream` replaces a node's `System.err`. A thread of its own writes a queue of 1 MiB; what exceeds it is dropped
and counted. A writer waits up to 5 ms for an idle collector, so that a kill rarely loses a line, and an exit waits 0.5 s.

SIGTERM also waited without a limit for the status of a blocked loop; that wait now ends with `drainTimeoutMs`.

A logging library with an asynchronous appender would have changed the format and the documented properties.

## Tests
`StalledLogTest`, `DrainTimeoutTest`.
