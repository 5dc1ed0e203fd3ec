# Repairs and takeovers waited too long beside cut links

**Found by** a model's review of the limits of two earlier fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A repair spent 5 minutes on each node that its leader could not reach | A new replica got the timeout of one that is loading | An added replica that has never answered gets one repair delay, or 20 s if that is longer, up to the former timeout | `UnreachableLearnerTest.replacesLearnerThatHasNeverAnsweredAfterOneRepairDelay` |
| A cut follower stayed behind while another of five replicas was down | A takeover needed a response from every member | After 30 probes, one response may be missing. The new leader then reaches at least as many members as the old one. | `ImpairedLinkTest.replicatesToCutFollowerWhileAnotherOfFiveIsDown` |

**Cost.** A node that needs longer than that to create an empty replica is replaced. No frame changes.
`givesEachLearnerItsFullTimeoutIfAllAreUnreachable` had counted the changes under the long timeout, and now counts two more.

**Still open.** A new controller gives the present learner the long timeout. A follower that still receives its leader's frames causes no takeover.
`prepare-stop` times out during a cut between followers, since the controller does not learn of that cut and so replaces neither.
