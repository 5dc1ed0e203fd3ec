# A parallel stream committed corrupt rows

**Found by** a model's independent test of the clients and limits.

**How it showed.** A function put its rows from `StreamSupport.stream(..., true)`. All calls returned `OK`, and the stored rows were undecodable.

**Cause.** `ReferenceChecker` knew only methods named `parallel...` in `java.util`, and `Transaction` did not check its caller's thread.

**Fix.** Each method of the context throws unless its execution runs on the calling thread. That also holds in the test kit. It does not fail the
call by itself, because a late thread of an earlier call would then fail an innocent one. In a jar, `ParallelCallRewriter` makes such streams sequential, so deployed jars keep loading and now work.

**Cost.** One comparison per access, which was not measured. Rows that are already corrupt stay so.

**Tests.** `ContextThreadTest`; `LimitBypassTest.runsParallelOperationOnCallingThread`.
