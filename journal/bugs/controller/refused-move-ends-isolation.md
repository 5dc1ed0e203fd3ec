# A refused move ended an operator's isolation

**Found by** a model's independent test of on-sales.

**Symptom.** A split of a shared shard was refused, and the hot partition returned to a general shard.

**Cause.** The plan takes the isolation from the source, and only an abandoned destination gave it back.

**Fix.** Both cases use `Plan.cancelIsolationMove`.

**Cost.** None.

**Test.** `SalePolicyTest.keepsIsolationOnSharedShardAfterRefusedSplit`.
