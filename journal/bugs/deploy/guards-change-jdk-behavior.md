# Guards changed what the JDK does in release 0.4.0

**Found by** a model's independent comparison of jars on both releases.

| How it showed | Cause | Fix |
|---|---|---|
| A second `ensureCapacity(20_000_000)` of one list failed the call. | A list does not reveal its capacity, so each call was charged. | Such a call is refused only if it exceeds the limit alone, or the earlier arrays already do. The next charge counts what it really allocated. |
| An `Error` from the mapper of `mapConcurrent` was not wrapped in a `RuntimeException`. | The [sequential replacement](other-threads-escape-limits.md) called the mapper directly. | It wraps like the JDK, except `OutOfMemoryError` and the error of a limit. |
| After `range(1, 0)`, the call's other streams lost their size. | Its negative length was compared as unsigned. | An empty range is not long. |
| `LongStream.range(0, 2_000_000_000).sorted().count()` exceeds the CPU limit. | `sorted` hides a long stream's size, or it would allocate for all elements at once. | None was attempted. The guard would have to know the terminal operation. |

**Cost.** One `ensureCapacity` or `setSize` can take a call to twice its allocation limit before it is stopped.

**Tests.** `LimitBypassTest.chargesRepeatedCapacityOnce`, `chargesCapacitiesOfSeparateLists`, `preservesSizesAfterEmptyRange` and `wrapsErrorOfConcurrentMapper`; `countsLongSortedRangeInConstantTime` is expected to fail.
