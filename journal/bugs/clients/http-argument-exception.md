# Over HTTP, an exception of the arguments' constructor was reported as the server's defect

**Found by** independent testing, by a model.

**Symptom.** A constructor that parses a date, or a selector that indexes an empty list, gave 500 `INTERNAL_ERROR` with
`UNKNOWN` and logged a stack trace for each call. No shard had seen the call, and no retry could resolve its outcome.

**Cause.** The front end converted only `InvalidArgumentException` and `IllegalArgumentException`, and only from the constructor.

**Fix.** `JsonCall.encodeCall` converts whatever either throws with the shard's own function, to `INVALID_ARGUMENT` with
`NOT_APPLIED`. An `OutOfMemoryError` says nothing about the arguments, and gives `OVERLOADED`. It costs nothing.

**Tests.** `FunctionRoutesTest`: `refusesInvalidArguments` and `reportsOverloadIfConstructorRunsOutOfMemory`.
