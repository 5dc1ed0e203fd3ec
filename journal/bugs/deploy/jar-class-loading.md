# A jar's services were not found, and a method named generate could not return null

**Found** by independent testing of application functions, by a model, on a1e7bf5d.

| Symptom | Cause | Fix |
|---|---|---|
| `ServiceLoader` found no provider of the jar | The class loader had no resource URLs, and is no thread's context class loader | `MemoryUrlHandler` serves the entries, and `ServiceLoaderRewriter` passes the jar's loader |
| `NullPointerException` after a method such as `generate` returned a null stream | The guard wraps each stream from a method of that name | Null passes through |

**Cost.** None. Providers are not checked for forbidden references, since that could refuse a jar that is already deployed.

**Tests.** `LoadedApplicationTest.findsTheJarsOwnServiceProviders` and `letsAMethodNamedGenerateReturnNull`.

**Not a bug:** `init` uses consecutive IDs for nine nodes in three zones. Offsets that separate the zones have differences that are all 1, 4 or 7
modulo 9, or all their negatives. Three of those sum to 0 only if two are equal, so no rotation-based layout has both properties, and zones take precedence.
