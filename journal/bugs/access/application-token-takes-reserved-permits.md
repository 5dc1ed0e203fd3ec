# An application's token took the operators' body permits

**Found by** a model's independent test of request IDs. Four unfinished bodies for a mistyped path, beside 64 calls, made `deploy` fail with HTTP 429.

**Cause.** Any request that was no call could take one of [the reserved permits](large-calls-refuse-deploy.md).

**Fix.** The request must have an admin or export route that admits its token's scope.

**Test.** `RequestClassTest.givesNoReservedBodyPermitToApplicationToken`.
