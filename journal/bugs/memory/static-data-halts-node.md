# A cache in a static field halted the node

**Found by** a model's independent test of the limits.

**How it showed.** A function cached 100 KB for each argument. The node halted after about 10,000 calls.

**Cause.** Nothing measured or bounded static data.

**Fix.** `StaticDataLimit` watches the old generation. Above a third of the heap, it estimates by how much each static field of the jar has grown since the load.
If the sum exceeds a third of the heap, and a full collection confirms that as much is live, the reads of the large fields throw. Other functions continue.
Loading the classes again would free the data, but a node holds its configured application in many places, and parked calls hold its records.

**Cost.** One volatile read before each read of a static field, except for enum constants and the API's types. One full collection at the limit. A bounded cache that fills
more than a third of the heap after the load now needs a larger heap.

**Not fixed.** The data stays until a deploy or a restart; that of the configured jar until a restart. The estimate samples containers, and misses a `ThreadLocal`, a chain of more
than 100 of the application's objects, and classes that only reflection reaches. Only the function's own reads of a field are checked, not those through an alias.

**Test.** `StaticDataLimitTest`.
