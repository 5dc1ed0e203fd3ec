# Waiting batches made a node refuse calls to healthy shards

**Found by** a model's independent test of the fixes of connections. With one shard down, 200 batches a second that each had one call to it gave 41% of all requests `OVERLOADED`.

**Cause.** The [charge for a batch's calls](uncharged-http-requests.md) lasted until its last call ended.

**Fix.** Completed calls are released whenever the count of those in progress reaches a power of two. A batch with one waiting call is charged its body and headers, as a single call is.

**Cost.** A full batch takes the pool's lock five more times.

**Test.** `HttpAdmissionTest.chargesNoMemoryForCompletedCallsOfWaitingBatch`, and `reproductions/found/connections/waiting-batches-refuse-calls-to-healthy-shards`.
