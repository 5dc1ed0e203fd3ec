# A deploy that declares a new home partition refuses valid HTTP calls

**Found by** independent testing of [the fix for transfers](bug-transfer-home.md), by a model. Such a deploy was refused before.

**How it showed.** While the new ticketing jar replaced that of a1e7bf5d, 39 of 652 transfers with `home=RECIPIENT` got
`INVALID_ARGUMENT`, and so did their retries. None took effect, and none executed twice.

**Cause.** The shards switch before the HTTP front ends, which still route by the earlier home. `CallDecoder` stores that mismatch
as a final error.

**Not fixed, and not attempted yet.** The refusal should be retryable while the front ends' version differs from the shards'. The
declared change stays, because without it a deployed ticketing jar keeps paying twice.

**Test.** `HomeChangeDuringDeployTest` is expected to fail.
