# Behind a proxy that repeats requests, an applied call ended with NOT_APPLIED

**Found by** independent testing of the clients, by a model.

**Symptom.** A node executed a deposit and its response was lost. nginx with `proxy_next_upstream non_idempotent` repeated the request on a node
at `maxClientConnections`. The TypeScript client reported `NOT_APPLIED`.

**Cause.** The client assumed one delivery per attempt. A node refuses without a lookup of the ID when it is stopping, full or cut off, or
when the token is wrong. Even a lookup would miss a delivery that is still in transit.

**Fix.** Errors and batch responses name the connection's source port in `Hotshard-Peer-Port`. If that is not its socket's port, the TypeScript
client reports `UNKNOWN`, except for `FUNCTION_FAILED`, which a shard stores. The header omits the address, which would disclose a proxy's to any caller.

The first fix also trusted `INVALID_ARGUMENT` and `TOO_LARGE`, which a front end does not store. In independent testing, by a model, a delayed
delivery then executed after a deploy had made its arguments valid.

**Cost.** A new header. Behind any proxy, or a NAT that changes ports, refusals are `UNKNOWN` although most had no effect.

**Still open.** The response's body is unchanged, so plain HTTP callers and `hotshard call` still see `NOT_APPLIED`. So does the TypeScript client if
the proxy removes the header or has the same source port, by chance or by design.

No fix in the node is complete. It receives the same bytes whether or not the proxy has sent a copy elsewhere, and while it is cut off it can neither
find that copy nor prevent its execution. It could only answer `UNKNOWN` to every refusal, which removes the documented outcome for direct callers too.

**Tests.** "a cluster behind a proxy" in `proxy.test.ts`. Its last test shows the open part, and is expected to fail.
