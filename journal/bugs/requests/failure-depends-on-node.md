# Valid calls got a final failure from a cache, an estimate, a full heap or a deploy

**Found by** independent testing of functions and a review of the code, by models.

| Symptom | Cause | Fix |
|---|---|---|
| Equal calls that rewrote one row 500 times got `TOO_LARGE` twice, and then `OK` | The write set counted replaced values, and the row cache counted nothing | Only each row's latest value counts, and `AccessSet` compacts the others. Near a limit, the cached writes move to the write set, so they count too. |
| Functions that allocated 18 MB "allocated more than 128 MiB" | The guard charged 4 or 8 bytes for any element, and summed its estimates | It takes the size from the descriptor. Earlier arrays count for at most what the thread has allocated. |
| A call that ran while other work had filled the heap would store `FUNCTION_FAILED` or `INVALID_ARGUMENT` (read, not reproduced) | Every `OutOfMemoryError` was the call's | It gets an unstored `OVERLOADED` if two thirds of the heap are in use and it is within its allocation limit. |
| During a deploy, a shard that read a lendable row with a new enum constant stored `FUNCTION_FAILED` | The row's `MalformedDataException` was the function's | The execution is refused with an unstored `OVERLOADED`, even if the function catches it. A scheduled call stays pending. |

**Cost.** A call that exceeded a write limit by up to 16 cached rows could succeed while those were cached, and now never
does. The guard reads the thread's allocation counter before each array of 16,384 elements or more.

**Limit.** Whose `OutOfMemoryError` it is, is judged from the heap's use just afterwards. A function that asks a JDK method
for gigabytes while the heap is two thirds full gets `OVERLOADED`, and its failure at a later attempt.

**Rejected.** Measuring the cached rows at each write near the limit would have made the CPU time depend on the cache instead.

**Tests.** `StoredFailureTest`, `LoadedApplicationTest.chargesArraysNoMoreThanTheirSize`, `FunctionMonitorTest`.
