# `maxClientConnections` refused operators and nodes on the binary port

**Found by** a model's independent test of the administrative commands.

**Symptom.** Once idle clients had reached the limit, `export` and `delete-partition` failed. The nodes' own connections for HTTP calls counted too.

**Cause.** Only the HTTP port exempted operators.

**Fix.** Nodes, admin tokens and export tokens each have a limit of their own, beyond which they count as clients.

**Cost.** These connections reduce the limit of unauthenticated ones by up to half, so the node needs no further file descriptors.

**Test.** `ConnectionLimitTest`, which had counted the node's own connection toward the limit.
