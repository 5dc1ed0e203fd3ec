# `status` omitted an interrupted deploy

**Found by** a review of the code, by a model.

**Symptom.** The shards could run a newer version than the HTTP front ends indefinitely, and `status` showed nothing in progress.

**Cause.** Its operations were only the changes of placement.

**Fix.** It lists a deploy until the front ends run the staged version. The cluster serves meanwhile, so the verdict is unchanged.

**Test.** `DeployRemnantTest.reportsInterruptedDeployUntilItIsRepeated`.
