# A repair alternated between two nodes that its leader could not reach

**Found by** a review of the code, by a model.

**Symptom.** In the simulator, a shard's leader was cut off from the two best nodes for a new replica. A repair, or an `isolate` that
reused a spare shard, never ended although a third node had room. After ten minutes it changed the shard's voters at every plan.

**Cause.** A replica that does not answer its leader for 15 repair delays is replaced, but `NodeSelector` excluded only that one node.
Its timer also kept running, so it counted as lost as soon as it was selected again.

**Fix.** For 180 repair delays, such a node comes last for that shard, even before the spread over zones. The timer ends with the replica.

**Limits.** A node that is selected [again](slow-reaction-to-cut-links.md) still takes 5 minutes, because a replica that is loading does not answer either. A new controller
forgets the order. A new shard whose nodes cannot elect a leader is abandoned, and a repeated `isolate` can select them again.

**Test.** `UnreachableLearnerTest`.
