# A jar behaves in a node as on the class path

**Problem.** Independent testing ran one method of a jar with `java -cp` and as a function. The function got the base classes of a
multi-release jar, and found no service or resource through the context class loader. A comparison with `URLClassLoader` found two more
differences: `getResource` preferred the server's resource of the same name, and packages lacked their manifest's version.

**Context class loader.** `ExecutionGuard` sets it for each execution and initialization, and restores it afterwards. That is two field writes
for a call of a deployed jar, and was not measured. Rewriting the calls of `getContextClassLoader` would cost nothing, but would miss those
inside the JDK. `ServiceLoaderRewriter` stays for code that runs outside executions, in an export and in the warm-up's client.

**Multi-release jars.** `JarEntries` replaces each entry with its latest version up to Java 25, before any check or instrumentation
reads it. So all guards see the classes that run. The hard part is jars that are already stored: their versioned classes were never
checked, and can use a forbidden API or select other home partitions.

| Option | Verdict |
|---|---|
| Select versions in every jar | An upgrade would change running code without a deploy, or leave the cluster without an application |
| The same, with the base classes as a fallback | Nodes could disagree, since an initialization can time out |
| Select by each node's Java version | Nodes could run different classes |
| Repack the jar without its other versions | The digest would depend on the compressor, and nodes compare digests |
| **Append a marker when a multi-release jar enters the cluster** | Chosen. The bytes alone decide, also in backups, and no format changes. |

`init`, `deploy` and a node's configured jar get the marker. The exception is the unchanged configured jar of a cluster that an earlier release
created. At first every configured jar of such a cluster was excepted, with a warning, so a replacement ran its base classes. Now an application's
ID omits the marker, and a node adds the marker if that ID differs from the one of its last start. With the marker in the ID, an emptied node
could not tell which of two IDs its jar has, and would ignore a later rollback.

**Tests.** `ApplicationClassLoaderTest` compares each observation with the JDK's loader. `ReleasedDataTest` opens a multi-release jar that
b781a51f deployed, and deploys it again.
