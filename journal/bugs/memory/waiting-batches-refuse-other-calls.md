# Waiting batches made a node refuse calls to healthy shards

**Found by** a model's independent test of the fixes of connections. With one shard down, 200 batches a second that each had one call to it gave 41% of all requests `OVERLOADED`.

**Cause.** The [charge for a batch's calls](uncharged-http-requests.md) came from a pool that all shards share, so one shard's waiting calls could fill it.

**Failed fix.** Completed calls were released early. A model's second independent test of the feed and of batches still had 13% of its batches refused, when a third of their calls waited. Release 0.4.0 serves that load.

**Fix.** The charge for each call is undone. A batch is charged its body and headers, as a single call is.

**Cost.** Waiting batches of small calls again hold more heap than they are charged.

**Test.** `HttpAdmissionTest.admitsAsManyWaitingBatchesAsSingleCalls`, `reproductions/found/connections/waiting-batches-refuse-calls-to-healthy-shards` and
`reproductions/found/batches/partly-waiting-batches-refuse-healthy-shards`.
