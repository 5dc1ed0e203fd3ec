# A deploy that declares a new home partition refuses valid HTTP calls

**Found by** independent testing of [the fix for transfers](transfer-home.md), by a model. Such a deploy was refused before.

**How it showed.** While the new ticketing jar replaced that of a1e7bf5d, 39 of 652 transfers with `home=RECIPIENT` got
`INVALID_ARGUMENT`, and so did their retries. None took effect, and none executed twice.

**Cause.** The shards switch before the HTTP front ends, which still route by the earlier home. `CallDecoder` stores that mismatch
as a final error.

**Fix.** The mismatch describes the sender, not the request, so the shard answers `UNKNOWN_FUNCTION`, which it never stores. A front
end that knows the function turns that into `UNAVAILABLE`. A change that either jar declares is accepted, so the deploy can be rolled back.

**Cost.** A Java client with an outdated home gets another error code than before.

**Rejected.** A retryable error from the shard: the forwarding client would resend the same encoding until its timeout. Keeping
`INVALID_ARGUMENT` without storing it: clients take that code as proof that no delayed attempt executes.

**Tests.** `HomeChangeDuringDeployTest`. `RetryAfterDeployTest` expects the new code.
