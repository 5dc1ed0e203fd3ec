# One instruction or JDK call could exhaust the heap

**Found by** a model's independent test of the clients and limits.

**How it showed.** `new int[2000][2000][100]` stalled reads for 8 s. A warm-up's random arguments for such an array ended two of three nodes.
`ByteArrayOutputStream`, `BitSet` and `String.repeat` allocated far over the limit, and a stream of `Collections.nCopies` stalled a shard for 21 s.

**Cause.** Only the last two dimensions were charged, without the rows' headers, and only a few JDK methods.

**Fix.** `AllocationChecks` and `SizedAllocation` charge all dimensions, and the JDK's sized buffers, collections and texts. `nCopies` counts steps.
A long generated stream hides its size from `toArray`, which allocated everything before the first step. The checks are in the instrumentation that inferred homes ignore.

**Cost.** The methods are a list, so others can remain. The first version had [regressions and gaps](allocation-checks-fail-valid-calls.md).

**Tests.** `LimitBypassTest.refusesAllocationBeforeItOccurs`, `interruptsStreamOfKnownSize` and `preservesResultsOfChargedCalls`.
