# Generated streams were judged by their type, not their size

**Found by** a model's second independent test of applications' threads.

**Symptom:** After `Random.ints(1)`, a call's other streams lost their sizes and could exceed the allocation limit, unlike in release 0.4.0. A long `datesUntil(end).toList()` ended in an `OutOfMemoryError`.

**Cause:** Every generated primitive stream counted as long, and no stream of objects did.

**Fix:** `GuardedStreams.inspectSize` reads the size of a stream that a method of a JDK class has generated. As in release 0.4.0, `toArray` still allocates at once for an endless random stream with a huge `limit`, and for a huge one that is requested through an application's subclass of `Random`.

**Tests:** `preservesSizesAfterShortGeneratedStream` and `interruptsStreamOfKnownSize` in `LimitBypassTest`.
