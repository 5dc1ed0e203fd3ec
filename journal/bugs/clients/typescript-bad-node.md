# The TypeScript client kept choosing a bad node

**Found by** independent testing of the clients, by a model.

**Symptom.** With one node paused and `timeoutMs` of 2,000, every third call timed out. With one node at
`maxClientConnections`, 2,400 of 15,000 calls failed. With one address that led to another cluster, half failed with `UNAUTHENTICATED`.

**Cause.** A failure was not recorded if the call's deadline ended the attempt, or if it was `OVERLOADED`. A node that refuses
at once has the fewest requests in progress, so it was preferred. `UNAUTHENTICATED` was final.

**Fix.** `PendingCall` now holds the attempts of a call.
- After a third of a short timeout, another node gets an attempt. The first stays open, since ending it would fail a call
  that is merely slow. An attempt that the caller ends after 100 ms or more counts against its node.
- A 401, or a 429 that closes the connection, is the node's own refusal. The call goes to another node without delay or retry budget.
- `UNAUTHENTICATED` is final once every node has had an attempt and all have refused, or none has ever accepted the token.

**Cost.** A wrong token takes one attempt for each node. A call that only its `signal` limits can still be lost once in 5 s.

**Tests.** `bad-node.test.ts`.
