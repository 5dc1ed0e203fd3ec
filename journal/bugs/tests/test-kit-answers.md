# The test kit passed what fails in production

**Found by** independent testing of the test kit, by a model.

## How it showed
`FaultTest` passed although every scheduled call threw `InvalidArgumentException`. In `TestCluster`, no request ID expired.

## Cause
`FailureRecorder` took that exception for a final answer, which it is only for a client's call. `advanceTime` moved only the
wall clock, and a shard limits its expiry floor by the monotonic one.

## Fix
The engine tells the recorder whether a call was scheduled. `advanceTime` moves both clocks.

## Tests
`FaultTestTest.failsIfAScheduledCallButNotIfAClientsCallIsRefused`, `TestClusterTest.expiresRequestIdsAfterTheirRetention`.
