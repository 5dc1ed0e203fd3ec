# A resumed deletion removed the files of a new replica

## Problem

Two of 54,500 seeds failed on 6a5e9d01: `ledger-control 70087216` and `computed-homes 70088206`. In both, a running arbiter lost a log file.

A node's first poll resumes the deletion of every replica that has a tombstone. If a directory update arrived before that poll and assigned the shard again, the creation of the
new replica was already queued, while the marker was still the tombstone. The deletion then ran after the creation. The same order is possible for a data replica, which would lose
its files just after it opened, empty. It was seen only in the simulator.

## Fix

`ReplicaSupervisor.resumeDeletions` skips a shard whose creation is in progress, since the creation deletes the old files itself. `ArbiterScenarioTest` delivers such an update, and fails without the fix.

The first guess was that an ordinary deletion overtook the next creation. Keeping the shard busy until that deletion ended made one seed pass, but only by changing its timing: both steps use one ordered queue.
A trace of the file operations and the replica's states showed the second deletion.
