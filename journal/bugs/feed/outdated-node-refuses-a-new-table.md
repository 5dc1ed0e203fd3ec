# A node that had missed a deploy ended a feed of a new table

**Found by** a model's reading of the code. The node answered `INVALID_ARGUMENT`, which ends a TypeScript feed that has only a load balancer's URL.

**Cause.** The route did not confirm its version before a final refusal, as the routes of calls do.

**Fix.** It uses their `FrontEndSchemas.confirmRefusal`, and otherwise answers `UNAVAILABLE`.

**Cost.** A misspelled table is named as such only while the node can confirm its version.

**Test.** `ChangeFeedTest.refusesATableForGoodOnlyIfItHasMissedNoDeploy`.
