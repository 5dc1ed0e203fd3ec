# The manual contradicted itself

**Found by** a review of the manual, by a model.

**Symptom.** Pages disagreed with each other, or stated a guarantee without a limit that another page had.

**Fix.** Only documents changed.

| What was wrong | What holds |
|---|---|
| Every retry was said to get the original result | It does [while that is retained](../../../docs/develop/retries.md#limits-of-request-ids). An ID is scoped to its home partition. |
| Due calls were said to run at once after a restore | They run as a [paced](../../../docs/reference/errors.md#causes-of-refusals) backlog. |
| The fault model tolerated any redeployed `first-start` marker | Empty disks with markers on all of a shard's nodes can start [a second history](../../../docs/reference/data-loss.md#two-histories). |
| Only a lost disk plus a restart was said to need an operator | So do faults outside the fault model, a lasting quarantine and exit code 78. |
| Safety and scheduled calls were said not to depend on clocks | That holds for safety within the fault model. Scheduled calls follow the [shard's time](../../../docs/reference/clocks.md). |
| "Contention never aborts" omitted the refusals | A call waits within its timeout and the queues' limits, and can then get `OVERLOADED`. |
| The changelog said that a shard does not count its clients' refusals | `refused_calls_total` includes them. |
| The access rules omitted the console's data and the routes without a token | The application token shows nodes, shards and hot partitions. Probes and metrics need no token. |
| A node was said to write only to `dataDirectory` | It also renames the `first-start` marker, if it can. |
| `dataDirectory` was said to hold only replica state | It also holds the deployed jars and the node's other state. |
| An operator was told to empty a damaged data directory | The node rejoins by itself. |
| The TypeScript client was said to rotate through the nodes | It selects the node with the fewest requests in progress. |
| No page said whether a quarantine's `FUNCTION_FAILED` is stored | A shard stores it for a write. An HTTP front end's has the outcome `UNKNOWN`, and is not stored. |
| The changelog required `recover` without `--shard`, but `status` recommends that option | Both work. A recovered shard serves once all other shards have leaders. |

**Test.** None.
