# Running clients did not learn of new nodes

**Found by** independent testing of the clients, of operations and of histories, by models. The export was found by a
model's review of the code.

**Symptom.** Once the nodes that it knew were removed, an idle Java client and any TypeScript client failed every call. A
Java client with a timeout below 1 s never found a shard whose replicas were all gone. A client that served calls could not export.

**Cause.** A node sent the directory only on request. The Java client requested it only after a second without a leader, from
each node that had ever existed in turn. An export connected to the nodes of the cluster file. The TypeScript client had no discovery.

**Fix.** `DirectoryPublisher` sends the directory to all clients when the serving nodes change. `DirectoryRefresher` keeps one
connection open, checks it after 10 s without replies, and also refreshes when a call expires unsent. It asks a connected node
and one further serving node. An export starts from the client's current nodes. The TypeScript client polls `/v1/nodes`.

A push alone is not enough: the one connection of an idle client can lead to a node that has lost power or is cut off. The
TypeScript client does not simply adopt the list, since behind a load balancer it may have no route to the nodes.

**Cost.** One directory frame per client connection for each added or removed node. An idle Java client requests the directory
every 10 s, and opens up to three further connections for that. While no node answers, it makes four attempts per second. A TypeScript client
sends one request every 5 s, and is lost if all nodes that it knows are replaced between two of them.

**Tests.** `DirectoryRefresherTest`, `NodeReplacementTest` and `node-discovery.test.ts`.
