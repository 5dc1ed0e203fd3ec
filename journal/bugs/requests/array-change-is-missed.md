# A constructor's change of its `byte[]` home was missed

**Found by** a model's independent test of [an earlier fix](array-request-cannot-be-cancelled.md), which made the mistake a false cancellation.

**How it showed.** With `address[getLastIndex()] = 0` in the constructor, 10 executed requests were cancelled, and 10 executed again after a deploy.
`Objects.requireNonNull(address)` counted as a change, so each deploy retained its jar and cut the write rate to a third for a minute.

**Cause.** `ConstructorAnalysis` guessed the use of an array from the instruction after its load.

**Fix.** `ArrayFlowAnalysis` tracks every reference that can lead to the array, with ASM's `Analyzer`. It follows methods that cannot be overridden, and has a list of JDK methods that only read.
Every other use counts as a change: a store in a field, a lambda's capture, recursion, or another JDK method. A selector's checks get the same analysis. The inference of homes is unchanged.

**Cost.** The API depends on `asm-analysis` and `asm-tree`. No format changes.

**Tests.** `ArrayFlowAnalysisTest` compiles 450 constructors, and compares the analysis of each with its execution. `ArrayHomeRetryTest.retainsNoJarIfNoVersionChangesTheHome`.
