# After one failure, a TypeScript client sent all calls to nodes that it could not reach

**Found by** independent testing of the fix for node discovery, by a model. That fix had introduced it.

**Symptom.** A firewall dropped the client's packets to the nodes that its file did not list. After connection resets for 0.1 s,
242 of 600 calls took 3 to 6 s.

**Cause.** `NodeSelector` preferred any discovered node to a listed node that had failed in the last 5 s. The substitute of a
removed node joined the rotation in the same way, without ever having answered.

**Fix.** A discovered node is unconfirmed until it answers a poll or a call, and again after a failed poll. It gets only a call
that has failed on the confirmed nodes, once those in use have failed for 1 s. `NodeDiscovery` polls the substitutes and one spare
out of turn. Using only confirmed nodes was rejected, because a failover would then wait for a poll.

**Cost.** A failover to a node that has not answered yet takes about 1 s longer.

**Tests.** `node-discovery.test.ts`: "selects an unconfirmed spare only ..." and "rotates through a substitute only ...".
