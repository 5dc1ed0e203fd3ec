# Equally busy nodes reported unequal loads

**Found by** a model that reviewed the changes to tests. `RelayScenarioTest.relaysOnlyHottestShardWhenEveryShardHasCrowd` had
[begun to fail](../recovery/lost-commits-overwritten.md), and its wait had been raised from 1.5 s to 5.5 s.

**Symptom.** A shard that was no busier than its relay's node kept that relay for about 2 s. That adds packets, but changes no result.

**Cause.** A node's load included its link frames only while their own detector was busy, which takes several senders in one window.
With the same traffic, two nodes reported about 70 KiB/s and two about 140, which is the ratio at which one relays for another.
The first guess, that the loads were still settling, was wrong: they were steady after 250 ms.

**Fix.** While any of a node's detectors is busy, `CrowdLoad` counts the frames of all. The four nodes report 133 to 147 KiB/s.

**Cost.** A busy node takes the load's lock for more frames, which was not measured. The chunks of a move now count toward its load.

**Test.** That test waits 1.5 s again, and fails without the fix. With it, seeds 1 to 16 pass.
