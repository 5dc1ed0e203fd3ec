# A late redirect pinned a route to a failed shard

**Found by** a model's independent check of histories. A review had suspected the same of the leaders' routes for loans.

**Symptom.** A partition had moved twice, and the shard in between lost its majority. One node's calls of that partition kept failing, while other nodes served them.

**Cause.** The current directory overtook the first owner's redirects, which then overwrote it. A refresh was ignored, since its version was equal.

**Fix.** Clients and leaders share `Directory.applyRedirect`: a redirect changes only the routes that still lead to its sender. When a call expires without any answer of its shard,
a client also discards the redirects to that shard, and applies them again if the former owner does not answer either. Accepting every directory of an equal version was rejected, since it loses working routes while the directory and a former owner are down.

**Cost.** None on the path of a successful call.

**Tests.** `RetryTest.ignoresRedirectThatANewerDirectoryHasOvertaken`, `returnsToTheDirectoryIfTheShardOfARedirectDoesNotAnswer` and `returnsToARedirectIfTheFormerOwnerDoesNotAnswer`.

**Still open.** A leader forgets no redirect before the next directory version. That matters only for one that is delayed while its range returns to the sender.
