# The controller never finished in one seed of 600

**Symptom.** "The controller has not finished" in `list-append-control` 2124, `list-append-errors` 1013 and `ledger-control` 1091. The directory's replica set was at version 101 to 251.

**A wrong guess** was that `ZoneBalancer` undid the repair, since the zones were unequal. It moves only healthy shards without an operation, and that shard was never stable.

**Cause.** In all three final states the directory was growing, and every other node was a leaving arbiter. Its learner had died, got an arbiter on each added node in turn, and
blocked the change. [That](../../design/arbiters.md#the-controller) was fixed in 63a52dd7, which the examined tree lacked. 1,500 seeds of e62a574f passed.

**The kind.** The simulator reaches such a state rarely, and takes a second for each seed. `PolicyConvergenceTest` runs only the policies, with random zones, faults, loads and commands, in a
model where a change waits for its new members. It requires that the directory stops changing. With the former `ArbiterPlanner`, 2 of 1,000 seeds fail, one of them among the 100 that CI runs; now none does.
Its first version found nothing, because changes completed before a new member could fail.
