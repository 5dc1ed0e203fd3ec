# A relay that had missed a deploy kept its clients

**Found by** a model's independent test of the on-sale. With restricted tokens, 19 to 31% of the calls of a new function failed while one relay's disk hung.

**Cause.** The relay could not check the token, so the leader refused the call. The client retried through the same relay, which also took the refusal for a change of leader and abandoned all its calls.

**Fix.** On that refusal, the relay keeps its leader and sends the caller `DECLINE`. It does not decline when it meets an unknown function, because calls of a function that nobody has would then drive all clients to the leader.
A relay that has no application, or lacks the table of an export, declines in `FrameFilter`. A client accepts the `OFFER` of a node that has just failed as a relay 250 ms later than another's.

**Cost.** If that node is the only reachable follower, the indirect route resumes that much later.

**Tests.** `RelayedFrameFilterTest`, `RelayRouterTest.declinesOnlyClientWhoseFunctionThisNodeLacks`, `DeclinedIndirectRouteTest.prefersOfferOfFollowerThatHasNotFailed`.
