# A cache in a static field halted the node

**Found by** a model's independent test of the limits.

**How it showed.** A function cached 100 KB for each argument. The node halted after about 10,000 calls.

**Cause.** Nothing measured or bounded static data.

**Not fixed.** Nothing bounds it, as in 0.4.0. A restart frees the data.

**An attempt that failed.** Commit d15d5f35 estimated each static field's growth from samples. Once the sum exceeded a third of the heap, inserted checks failed the reads of the large fields.
A model's independent test of limits then found these faults:

| Script in `reproductions/found/limits` | Evidence |
|---|---|
| `small-static-table-is-refused` | A table of 3 MB was estimated at 1 GB, and refused until a restart. |
| `constants-with-shared-data-delay-load` | 1,000 constants that share one table took a deploy from 4 s to about a minute. |
| `refused-field-slows-other-static-reads` | After one refusal, 20 of 20 calls that read another field exceeded their CPU time. |
| `cache-in-enum-singleton-exhausts-heap` | The cache still filled the heap. |

The estimator also ran an application's code during the load and on another thread, through wrappers such as `Collections.unmodifiableList`.
Refusing legal applications is worse than the bug, so the limit was removed. Another attempt needs an exact measurement that runs no code of the application.
Loading the classes again would free the data, but a node holds its configured application in many places, and parked calls hold its records.

**Tests.** `StaticDataTest` is expected to fail, as are the scripts `known-j9-static-data-halts-node` and `cache-in-enum-singleton-exhausts-heap`.
`LoadedApplicationTest.callsNoMethodOfStaticDataDuringLoad` failed with the limit.
