# A replaced jar with missing classes was deployed to all nodes

**Found** by a model's independent test of administration.

**How it showed.** A node restarted with a jar that `deploy` refused for a missing library. It deployed the jar, and all calls failed with `NoClassDefFoundError`.

**Cause.** Only the command ran the library check. `init` and `local start` omitted it too.

**Fix.** A node runs the same check before it proposes a jar that the cluster has not had, and exits with code 78. `init` and `local start` run it on `--application`.
A refusal during the start had exited with 1, also for an incompatible schema.
A rollback and a restore install a jar that has already run, and need no second confirmation.

**Cost.** `init` and `local start` need `--allow-missing-classes` for a jar that lacks optional dependencies.

**Test.** `ApplicationChangeTest.refusesReplacementAndNewClusterWithMissingLibrary`.
