# Candidates discarded their pre-votes before they had a quorum

**Found by** a check of a commit, which saw a shard without a leader for 60 s. A model's independent test of consensus reproduced that with paused processes.

**How it showed.** All nodes restarted during a change of replicas, so an election needed all four voters. Two ran in turns, with pauses of 550 ms. The term never rose.

**Cause.** `Candidate` cleared its pre-votes at each retry, every 50 to 100 ms, so all needed responses had to fall into one interval.

**Fix.** Once a candidate has failed for an election timeout, a pre-vote counts until its voter refuses or disconnects, the candidate stands or yields to a better one, or an operator waives a voter. Only the best candidate never yields,
so slow voters cause no competing elections. The rule for real votes is unchanged.

`WaivedVoterTest.waivesVoterThatAnsweredOnlyBeforeTheDeclaration` then failed: a follower ignored a waiver for 50 ms after its vote, although it knew no leader. It now accepts it.

The first version kept pre-votes from the first retry. That shifted the elections at the start of `CrowdTest`, whose bound on the p99 of refunds then failed for seed 1.
That bound fails for seed 6 with and without the change, which was not traced.

**Cost.** The pre-vote of a voter that has since failed silently can start one election that fails.

**Limit.** A best candidate that cannot win, for example behind a cut link, still makes the others discard their pre-votes.

**Test.** `SlowVoterTest`, of which three cases failed before.
