# `prepare-stop` never replaced an idle shard's replica on a failing disk

**Found by** a model's independent test of status.

**Symptom.** The command waited for its whole timeout, and no replica moved.

**Cause.** `status` knew of the disk, but the controller replaced only replicas that their leader could not reach.

**Fix.** A node whose disk probe has stalled reports no usable space, and `prepare-stop` replaces the replicas of such a node.
An idle cut between two followers is still unknown to the controller.

**Cost.** None; the frames are unchanged.

**Test.** `ArbiterPolicyTest.replacesReachableReplicaOnUnwritableDiskBeforeStop`.
