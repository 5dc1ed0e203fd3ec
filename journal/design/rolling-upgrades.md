# Rolling upgrades

## Problem
An upgrade stopped all nodes and Java clients, and going back lost the writes since. Three incompatible releases all printed `0.1.0-SNAPSHOT`.
A new release that was started on one node of a running cluster marked that node's directory first, and only then failed to connect, so neither release could use the node.

## Design
Installing a release and activating its formats are separate steps. A release supports two **cluster versions**, and each node has an **active** one, which never decreases.

| Where the version is | Why |
|---|---|
| A directory setting (`FinalizedVersion`) | The commit point of `upgrade finalize`. The controller refuses a lower or unsupported value, which would stop every node. |
| A file name in the data directory (`VersionMarker`) | An older release refuses the directory before it opens anything. A rename works on a full disk. |
| `HELLO`, with the supported range | An emptied or restored node learns it before its first frame, and a `recover` that loses the setting lowers nothing. |
| A `CLUSTER_VERSION` frame | The setting reaches nodes at different times, so a follower could otherwise get a new format before it has marked its directory. |
| `cluster.initialVersion` in `node.json` | A new cluster starts at the latest version without a commit. |

⚠ A node stores a version, announces it on every connection, and only then uses it (`ActiveVersion`). Connections are ordered and each forwarding node does the same, so no
frame overtakes its version. A dial during which the version rose is repeated, because no announcement covered it.

⚠ A node announces only a version that the cluster has established, even if its release no longer supports that one. My first draft announced the release's oldest version instead. One
host with a skipped release would then have finalized the cluster, and stopped all nodes of the older release.

Before it opens its directory, a node asks up to five initial nodes for their version (`StartupVersionCheck`). It uses the probe that sends no secret, because a removed node's address can have another owner.
The same probe recognizes the refusal of a release before 0.4.0, and then converts nothing.

A client stores nothing, so a node admits it if their ranges overlap, whichever version is active.

## Options
These were reasoned, not built.

| Option | Verdict |
|---|---|
| Finalize in two phases, the first of which marks all directories | A node that is cut off from the controller but not from a leader misses the first phase, so the connection needs the check anyway |
| No setting; the command tells one node, and the version spreads | A node that is cut off could hold the only copy during a rollback, and stop the whole cluster on its return |
| Finalize while a node is down | Safe, since that node exits if it is too old. But then a whole zone could be unable to start just when it is needed. `remove-node` is the explicit way. |
| Raise the layout and protocol numbers instead of adding one | The earlier releases compare them for equality, so they only serve to lock those out. Both stay at 4. |
| Store the version on another thread | The frames behind the announcement would have to wait. The peer loop syncs one directory once in each upgrade instead. |

## The format behind version 2
The complete cluster state is compressed, in each node's cache and in the frame that an emptied or added node gets. So one stored and one wire format depend on the version. A new log batch format would have exercised
more readers, but no change to it was worth its cost on the request path. The state that commands fetch over HTTP stays uncompressed, so an older command works after finalization.

## Tests
A second checkout in CI would double the build, and would need compatibility code for every change of the wire format before the release. `RollingUpgradeTest` instead compiles one class with another range of versions,
and puts it first on the class path. The decoders derive their formats from that range, so the older side really refuses version 2. A system property would have done the same, but would be a test switch in production.
It cannot find a format change that lacks a version. Only a run against the previous release's archive can.

[A run between two real builds](../measurements/rolling-upgrades.md) has the figures. The simulated operator finalizes at random times. The simulator has no sockets, so `ClusterVersionTest` covers the handshake and the announcement.

## Version 3
Release 0.5.0 supports versions 1 to 3. The plan had been to drop version 1, which would have needed a conversion step for the directories that 0.4.0 has not finalized, and for all earlier ones. Keeping it costs two branches.

| Behind version 3 | Why 0.4.0 cannot take part |
|---|---|
| `RebuildRequest`, `RebuildPermit`, `Recipient.OUTDATED_REPLICA` and the history row `SHARED_TERM` | New messages |
| `LogSuffix`, and an open follower's `RebuildRequest` | New messages |
| Log entries above 30 MiB | Its followers refuse them |
| Loan updates in the feed's pages, and cursor format 2 | A rollback could not continue the cursor |
| The revision and names of the paused functions in a shard's metadata | Its leaders would not keep it current |
| Home records of `byte[]` homes, forwarded home records, and the result tags 0x42 and 0x43 | It would redirect such calls back, and misread such results |
| A home record's catalog version and key salt, a call's `HomeLink`, the result tag 0x44, and the home rule `constant key TEXT` | It cannot parse them |
| Format 4 of a backup's manifest and of an archive's blocks, if they cover results of version 3 | It would misread those results |
| The file names `retained-*-pinned`, and `ForwardedLocate` between replicas | It knows neither |
| The suffix `-v3` of a replica's marker | It would ignore the marker |
| The derived key of a `SecretProof` for a chosen node secret | It knows only the plain key |

Other changes need no version, because 0.4.0 ignores them or never gets them:

- The frame `TOKEN_LIST` goes only to a peer whose `HELLO` supports version 3, so revocation holds between upgraded nodes before finalization.
- A forwarding client's `HELLO`, the feed's requests, and an archive's catalog have trailing fields. A node's status has optional ones.
- An archive has the objects `damaged/*` and `cluster-id`, and a backup the attachment `paused-functions.txt`.
- A shard's directory has the empty file `reached-time-MS`, and an archive the markers `spare-periods/*`.
- The version of a setting can skip ahead.
- A jar that is retained for `byte[]` homes is listed twice in `legacyVersions`, and a follower's status has `lagBounded`.
- A leader's `referencedSpareShardIds` has -1. An abandonment has `initialIncarnations=[1]` if proven, and otherwise `[0, spareVersion]`. An archive's stream has the trailing fields `firstTerm` and `loanPeriods`.
- A legacy lookup can have the flag `LOOKUP`, and Kafka's offsets two further fields.

The simulator gives each node a version that travels with its frames. Every fourth seed starts at version 1 or 2.

## Rules for the next release
1. At the first change of a format or protocol rule, add `V4`. Keep supporting every version that the previous release can leave in a data directory.
2. Branch on `NodeHost.getClusterVersion()`, or in a replica on `ShardEnvironment.clusterVersion()`. Write nothing new before, not even a key of `node.json`, a setting's name or a token scope.
3. Without a new version, `HELLO` can gain trailing fields, and a node's status optional ones, but no constant of an enum. Nodes and commands of the older release parse both.
4. Send a client a new frame only if its `HELLO` supports it. Relays forward clients' frames, so a new client frame also needs the active version.
5. Backups and archives are written by the command, which is upgraded before finalization. They too must keep the old format until then, or a rollback could not read them.
