# Any token could send the large bodies of a restore

**Found by** a model's independent test of the connectors.

**How it showed.** 48 requests with a `monitor` token added 250 MB to a node, whose budget has 64 MiB for bodies.

**Cause.** The backup route accepts 5 MiB, and checked the scope only once the body was complete.

**Fix.** `BodyLimiter` requires the admin scope once such a body exceeds 1 MiB. An admin's restore can still exceed the budget.

**Test.** `BodyLimiterTest.holdsBodyOfRestoreOnlyForAdminToken`.
