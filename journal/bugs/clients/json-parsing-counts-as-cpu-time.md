# A cold front end charged its JSON parsing to the application

**Found by** independent testing of the clients, by a model.

**Symptom.** A valid HTTP write of 16,000 points, or its retry, got a final `INVALID_ARGUMENT` for exceeding the CPU limit on a node
that had just started. With numbers that are slow to parse, it also quarantined the function on all nodes. No constructor had any code.

**Cause.** `JsonCall` parsed the JSON inside the guarded execution, where the parser also passed no check. And unlike a body, a
constructor or selector got no `OVERLOADED` for its first three timeouts, neither in a front end nor in `CallDecoder`.

**Fix.** The JSON is parsed into a `ParsedRecord` before the execution. Only the constructors, the selector and the binary encoding
are guarded, with a check before each constructor. Both callers ask `permitsRetry`. Results were already formatted outside the guard.

**Cost.** An HTTP call allocates one more array for each record, and copies each list. If a request has both a type error and a
value that a constructor refuses, the message now always names the type error.

**A gap,** found by independent testing of this fix, by a model: the decoder thread used up those three retries, although it discards an invalid call
(`LookaheadDecoderTest.usesUpNoRetryOfInvalidCall`).

**Tests.** `JsonCallTest`, and `InterruptedExecutionTest.clientRetriesCallWithInterruptedSelector`.
