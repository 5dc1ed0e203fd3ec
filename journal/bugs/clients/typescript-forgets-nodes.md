# A TypeScript client forgot the other nodes while its listed node was being removed

**Found by** independent testing of the fix for node discovery, by a model.

**Symptom.** A client whose file listed one node failed every call after `remove-node` of that node, if it had polled during the drain.

**Cause.** `/v1/nodes` had a draining node in neither list. The client found none of its URLs there, assumed a proxy, and dropped
the nodes that it had discovered.

**Fix.** A draining node stays in `httpUrls` until it is removed. Listing it as removed would also work, but would move clients
off a working node, to nodes that a firewall can hide from them.

**Test.** `NodeListRouteTest`.
