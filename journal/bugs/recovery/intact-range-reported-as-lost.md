# `recover` reported an intact range as lost

**Found by** independent testing of `recover` after an upgrade from b3c411d, by a model.

**Symptom.** A recovery without any loss said that an isolated event's range "CAN BE EMPTY". All rows were intact.

**Cause.** A recovering shard ranks the ranges that it reads from system schema 1 below those of an intact shard. The former owner
returned the claim that the shard had made before its recovery. That superseded the local one, and counted as a lost arrival.

**Fix.** `RangeRecovery` records no arrival for a migrated claim to a range that the shard already owns.

**Cost.** If a range left and returned on b3c411d, and the shard has lost both moves, the command does not name the range. Those
moves have no generation and no image.

**Test.** `RangeRecoveryScenarioTest.reportsNoLostArrivalForMigratedClaimToOwnedRange` fails without the fix. It injects the claim.
