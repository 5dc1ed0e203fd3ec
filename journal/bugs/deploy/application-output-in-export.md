# An application's output corrupted an export

**Found by** independent testing of the clients, by a model.

**Symptom.** A line that a static initializer printed to `System.out` appeared among the rows of `export`, which exited with 0.

**Cause.** `export` runs the application's initializers and row constructors in its own process.

**Fix.** It redirects `System.out` to the standard error first. The rows already use their own stream.

**Test.** `LauncherTest.exportsOnlyRowsIfApplicationPrints`.
