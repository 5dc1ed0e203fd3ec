# A revoked token's queued calls executed after the command had returned

**Found by** a model's independent test of tokens and admission.

## How it showed
With a function of 30 ms, 51 to 76 calls executed up to 2.1 s after `token revoke` had returned. Release 0.4.0 has it.

## Cause
Only a call that resumed after a loan was [tested for a revocation](outdated-token-list.md). A call can also wait in the shard's queue, for a lookup, or for the shard's thread.

## Fix
`CallAdmission.executeCall`, which precedes every execution and cancellation, has the test. A shard dates a call's arrival only on its own thread, so `FrameRouter` refuses a frame that was on its way there during a revocation.

## Cost
Each execution reads one more volatile field. During a revocation, valid clients send more of their waiting calls again.

## Tests
`RevocationScenarioTest` and `LegacyLookupScenarioTest.repeatsAttemptThatAwaitedItsLookupDuringRevocation`
