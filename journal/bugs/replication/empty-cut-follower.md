# An empty follower that was cut from its leader caused no takeover

**Found by** a model's independent test of on-sales.

**Symptom.** The follower still had no rows after 50 s, although the third replica reached both nodes.

**Cause.** Only a follower's pre-vote requests reveal a cut. An empty replica sends none, and does not know its peers.

**Fix.** The agent tells it the directory's members. Without a leader, it sends them pre-vote requests of term 0, which they refuse and count.
The frame is unchanged, and release 0.4.0 only refuses it.

**Cost.** A few small frames per election timeout while such a replica has no leader.

**Test.** `UnreachableLearnerTest.rebuildsFollowerThatRestartsEmptyWhileCutFromLeader`.
