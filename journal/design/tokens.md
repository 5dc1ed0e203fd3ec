# Named, scoped tokens

**Problem.** Analytics needed the token that can deploy code, and a leaked token worked until every node had restarted. The options were reasoned; only the chosen ones were built.

## Where a scope is checked

| Option | Verdict |
|---|---|
| At the leader, with one relay session for each set of rights | Each token would split a relay's batches and merged reads, and the hot executor would do the check |
| At the node that has authenticated the client | Chosen. No later stage knows of scopes, so no merge can mix them. |

`FrameFilter` exists only on a connection whose token is limited. The tokens of `init` pay one test for null per frame. A limited token pays a second pass over
its frames' headers, on the socket's loop. An HTTP request pays one SHA-256 hash.
In a loop over one frame of 64 calls, the filter took 10 to 15 ns of thread CPU time per call, and the hash 130 to 300 ns (five rounds, on a busy machine). No whole cluster was timed with and without it.

Removing a denied call from its frame would break the stream's credit and position runs. So the filter overwrites its function ID with a reserved one, and
the shard answers it in the branch for unknown functions. It also denies a function that its node does not know, since that can be a later version's write.

An export token's connection counts as an administrator's at the shard, and the filter denies all its calls.

## Revocation and emptied nodes

The tokens are one setting of the directory, which each node caches. The setting names the secrets of `init` by placeholders, so the first change needs no
knowledge of them, and no hash of a weak, edited secret is published.

⚠ An emptied node still has those secrets in `node.json`. It cannot wait for the directory, because `recover` must reach it while that is down. So it takes the tokens from any
peer's cluster state, and accepts none until then. "Has no cached state" was not a usable condition: a cluster of the first release can have none either, and would lock out its operator. So
the data directory has a marker, `joined-empty`. My first version also needed a peer with a state after the initial one, or else answers from all nodes. Three tests
of `recover` showed that a young cluster with a dead node has neither, so an intact peer now confirms the tokens of `init`.

⚠ A directory that is being recovered can lack the setting for a moment. A state without it therefore never replaces known tokens.

Nodes used the two tokens of `init` among themselves. They now derive two others from the node secret and those tokens, so the node secret alone still opens no route.

A node that is restored from a copy accepts its older tokens until it reaches a peer, but [no other node accepts what it forwards](../bugs/access/outdated-token-list.md).

## Under load

Three local processes served six HTTP callers, on four cores of a busy machine. The last successful call of a revoked token began 0.01 to 0.11 s after a node had received the
request (three runs). A rotation, followed by three changes of `electionTimeoutMs`, failed none of 12,683 and 12,027 calls.

## Tests

`AccessTest` sends every route and frame with every scope, also through a relay and in batches. `TokenLifecycleTest` runs the commands.
