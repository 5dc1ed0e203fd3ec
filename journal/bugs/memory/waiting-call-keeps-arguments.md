# A waiting call kept its decoded arguments and its version

**Found by** independent testing of functions, stress testing and a review of the code, by models.

**Symptoms.**
- A function that added tax to its `long[]` argument in place charged it twice if the wallet was on another shard.
- During a deploy, a parked call ran under the old version after newer calls had written an appended enum constant, and
  stored `FUNCTION_FAILED`.
- Parked calls were charged their encoded size, but held 28 times as much, and filled the old generation.
- A backlog of scheduled calls with large arguments was decoded faster than it ran, until the heap was full.

**Cause.** A call was decoded once, and every execution got that object and that catalog.

**Fix.**
- A waiting call keeps a copy of its encoding, and is decoded again for the next execution. The selectors run again too,
  so each execution starts from the same state. Only arguments of at most 64 bytes that no execution has seen stay decoded,
  which spares a purchase with predicted rows a second decoding.
- A call of an older catalog, parked or only decoded, is replaced with a new call for each of its callers
  (`Executor.restartCall`). So it passes every check of the new version, and versions no longer alternate on a shard.
- A due call is only a key. Its row is decoded for each execution, and at most about 1,024 are queued.
- A group of decoded calls ends at 256 KiB of arguments. At most 16 stored results are read from disk at a time.
- Parked calls, their keys and disk lookups are charged to the node's `HeapBudget`. When that is exhausted, each owner
  keeps a small share, so the calls that wait for a dead shard do not exclude the others.

**Cost.** One copy of the arguments for each call that waits, and one more decoding unless its rows were predicted. In two
alternating pairs of `scripts/benchmark-executor remote` on a loaded machine, the leader took 3 and 4% longer for each call, and
allocated 49 bytes more. A parked call whose function a deploy removes now gets `UNKNOWN_FUNCTION`, as a queued one does.

**Rejected.** Refusing the parked calls at a deploy would spend their clients' retry budgets at once.

**Tests.** `WaitingArgumentsTest`, `CatalogUpdateTest.refusesParkedCallWhoseFunctionWasRemoved`.
