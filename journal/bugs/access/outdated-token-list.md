# A revoked token's writes and commands committed

**Found by** a model's independent tests of the operator's tools, of calls and of durability. The restored node was a known limit.

## How it showed
After `token revoke` had succeeded, the token's deposit or `Isolate` command committed through five kinds of node: one emptied with a `first-start` marker, the emptied first node of a grown cluster,
one restored from a copy, one that restarted after a full disk, and a removed one. A test of the fix found a sixth route: a call that waited for another shard's rows committed whenever that shard returned.

## Cause
A node checked the token against its own list, and then forwarded the request with a node's authority. Nothing compared the two nodes' lists, and nothing checked a held request again.

## Options
They were reasoned; only the chosen one was built.

| Option | Verdict |
|---|---|
| A starting node accepts no token until a peer confirms its list | Two outdated nodes confirm each other, and a quorum would need the directory. It misses held requests, and locks `recover` out of a lone survivor. |
| Forward with the caller's secret | Each token would have its own connections, batches and relay sessions |
| **The receiver refuses a sender whose list is outdated** | Chosen. It needs no directory, and does not depend on why the sender is outdated. |

## Fix
Lists are ordered by the version of their setting. A sender is outdated if a secret can have been removed since its version.

- **Peers.** `TOKEN_LIST` is the first frame of a connection, and follows each change. It carries the list to a peer with an older one, so no log entry, vote or loan reaches a node ahead of a revocation.
  Relayed calls and commands of an outdated peer are dropped (`TokenListExchange`).
- **Forwarding clients**, which carry HTTP calls, watches and feeds, state the version in `HELLO`. An outdated one is refused or disconnected.
- **Held requests.** A node states a new version only after it has closed the secret's connections, cancelled its forwarded calls and commands, and emptied its relays and its controller's queue (`TokenListEnforcer`).
- **Waiting calls.** A shard does not know a call's token. It refuses a call that arrived before a revocation and has waited 250 ms, and a valid caller sends it again. The node confirms the revocation after those 250 ms.
- **The console** takes the tokens of the newest state in its survey, before it answers.
- **Full disks.** The command names a node that has not stored the change within 10 s. That holds for paused functions and cluster settings too.

No stored format changes. Release 0.4.0 ignores the field of `HELLO`, and gets no `TOKEN_LIST`. So the rule holds between any two upgraded nodes, before `upgrade finalize` too.

## Cost
A revocation or the end of a rotation takes 250 ms longer. It makes forwarding clients reconnect, and relayed calls and undecided commands are sent again. Each HTTP request allocates two more small objects.

## What remains
A node that reaches no current node cannot know of a revocation. With a revoked token it serves its own status, nodes and jar, and runs the local steps of `recover`. It also stores the parts of a jar, which take effect only with a deploy.

No fix keeps `recover` working. Take two runs that agree until a node's copy is made. In the first, a token is revoked, and the node is restored and cut off. In the second, nothing is revoked, the node is restored,
and all others are destroyed. The node has the same files and input in both, so it answers alike, and in the second it must let that token survey and recover it.
`OutdatedTokenListTest.refusesRevokedTokenOnLocalRoutesOfRestoredNodeThatIsCutOff` is expected to fail.

A call that has already executed still commits.

## Tests
`OutdatedTokenListTest`, `CommandSenderTest` and `RelayRouterTest`. The console's check and the controller's queue have none.
