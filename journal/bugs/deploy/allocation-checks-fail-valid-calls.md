# The allocation checks failed valid calls, and missed two others

**Found by** a model's independent test of applications' threads.

| How it showed | Cause | Fix | Test in `LimitBypassTest` |
|---|---|---|---|
| `count` of a long range, and searches of `nCopies`, exceeded the CPU limit | The source hid its size | Only `toArray`, `toList` and `sorted` lose it, after the call has created a long stream. The searches take constant time | `preservesConstantTimeOperations` |
| A limited range of longs exhausted the heap | That source kept its size | The same | `interruptsStreamOfKnownSize` |
| An empty map with a huge capacity failed its call | Its lazy table was charged | It is charged only where 0.4.0 did so | `permitsEmptyMapsOfAnyCapacity` |
| `%.200000000f` quarantined its function | Only widths were charged | Floating-point precisions are too | `refusesAllocationBeforeItOccurs` |

**Cost.** The first insertion allocates such a table without a charge: `refusesLazyTableBeforeItIsAllocated` is expected to fail. A stream without a size needs about twice the memory for its array.
