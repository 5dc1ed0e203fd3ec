# The jar of an interrupted deploy stayed for ever

**Found** by the authors' review of an earlier fix, by a model.

**Cause.** A node [deleted](jars-never-deleted.md) only jars of its history, which names those that have run.

**Fix.** It also deletes the staged jars of its earlier stored deployments, under the same conditions.

**Cost.** Once a minute, a node reads its stored parts that are below 512 KiB.

A jar whose deploy stopped during the upload is named by no deployment, and needed [another fix](../operations/interrupted-uploads-never-deleted.md).

**Test.** `DeployRemnantTest.deletesJarThatWasStagedAndNeverRan`.
