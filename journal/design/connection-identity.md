# Which process is a node

## The problem

A peer was whoever presented the node secret and a node ID, and a newly accepted connection replaced the previous one.
With three TLS nodes on b3c411d, node 2 stopped, and a copy of node 0's directory started on another IP address, 0 of 6
calls succeeded, and the copy kept running. Java clients and administration commands never checked which node answered,
so after an address passed to another node, they sent it the calls and commands of the former one.

## The decision

A node is the process that answers at the node's address in the directory. All peers can observe that, it needs no
quorum, and it is the process that clients reach.

- Each process draws a random `processId`, and sends it in HELLO. An answer to a dial shows who holds the address.
- An accepted connection from any other `processId` waits while the acceptor probes the peer's address. The same ID
  admits it. Another ID, or no answer, refuses it until its next attempt.
- A process exits once most of its peers have found another ID. One peer suffices only if no peer accepts it, or if it has the only replica of a shard.
- A starting or refused node also probes its own address, which covers a cluster of one node.
- HELLO and the `Hotshard-Node` header name the intended cluster and node, and the receiver checks them. A check of the
  response would come after an administration command had run.

This protects availability. Safety does not depend on it: during a partition, two processes can each hold the address
for some peers, and [replication](replication.md) must tolerate that.

## Options rejected without being built

| Option | Why not |
|---|---|
| The first connection wins | A copy that starts during the real node's restart keeps it out |
| Compare the source IP address | Wrong behind address translation, with several interfaces, and on loopback |
| Admit the peer if the probe gets no answer | A copy takes over while the real node is paused or restarting |
| Use an ordinary dial as the probe | Two nodes that start together each hold the other's HELLO while they wait for an answer |
| Stop a process when a dial finds another one | That answer can come from a predecessor that has died since. Only a probe that starts after the HELLO proves that both run |

## Costs

One more connection for each new process of a peer, and nothing per frame. In a cluster of over 32 nodes, the first
contact between nodes that share no shard is not probed, because a sale's first loans would wait for two handshakes.

A node must be reachable from its peers; dialing out no longer suffices. A node on a new IP address therefore waits for
its peers' name lookups. The JVM caches those for 30 s, and failures for 10 s, so `server` sets both to 1 s.

## Checks

The same three processes, with host names in a file (`-Djdk.net.hosts.file`), one run:

| Scenario | Result |
|---|---|
| The copy starts while node 2 is stopped | It exits with 1; 6 of 6 calls succeed |
| The copy starts while node 0 is stopped | It is refused, and exits once node 0 is back |
| Node 0 returns on a new IP address | Healthy after 4 s, as after the first start |
| Node 1 then takes node 0's former address | Healthy after 6 s |
