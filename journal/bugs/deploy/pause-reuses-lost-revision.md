# A pause could reuse a lost revision: not reproduced

**Suspected by** a model's reading of `FunctionPauser`, which raises the revision only up to the highest that a shard has logged. A cut-off shard would confirm a pause with an equal revision that has other names.

**Attempt.** A test paused a function, restored the directory and every node's cached state from before, and paused another. The unchanged code gave the second pause a higher revision.

**Reason.** A setting's first change under each controller skips to that controller's epoch, which follows the clock (`Plan.getNextSettingVersion`). A reuse would need a directory whose clock is behind the lost revision's epoch. That was not run.

**Outcome.** A change that made every command exceed the logged revisions had no failing test, and was removed.
