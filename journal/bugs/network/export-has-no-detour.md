# Exports and bulk calls timed out if their client could not reach the leader

**Found by** a fault check of the running system, by a model.

**Symptom.** While an application's calls went through a follower, a client with the admin token waited until its timeout.

**Cause.** A relay merged all its clients into one connection with an application's rights, and carried no `EXPORT` frames. So
followers offered an administrator no detour.

**Fix.** A relay keeps a second session for each shard, which only connections with the admin token enter (`CallRelay.RelayKey`).
It sends that session's frames as `ADMIN_CALLS`, which a node accepts only from a peer that has presented the node secret.
`ExportForwarder` forwards requests for pages in either session, and the leader's node checks the rights as for a direct client.

**Cost.** The wire protocol has one more kind of relay frame. During a detour, pages share the link between two replicas.

**Tests.** `ImpairedLinkTest`: `exportsWhileClientReachesOnlyFollowers`, `startsDetourForExportAlone`.
`AccessTest.relaysExportsAndBulkCallsWithTheRightsOfEachToken`.
