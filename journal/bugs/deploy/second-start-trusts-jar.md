# A second start trusted a jar that the first had not

**Found** by the authors' review of an earlier fix, by a model.

**Symptom.** A node whose jar differed from that of `init` [waited for its peers](incompatible-first-starts.md). Restarted before it had met
one, it executed calls with that jar.

**Cause.** A directory without a version history passes for one of b3c411d, whose jar has already run.

**Fix.** Such a first start leaves the file `first-start.unfinished` until it stores a history, and later starts continue it.

**Rejected.** Storing an empty history, as an emptied node does: nodes with an equal replacement would then wait for the directory to change.

**Test.** `IncompatibleFirstStartTest.checksReplacedJarAlsoAtSecondStart`.
