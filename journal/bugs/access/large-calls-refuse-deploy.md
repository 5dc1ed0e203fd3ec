# Calls with large bodies made `deploy` fail

**Found by** a model's independent test of admission. While calls of 9 KB overloaded the nodes, 9 of 13 deploys got HTTP 429.

**Cause.** An operator's large body needed one of the 64 permits that calls take too.

**Fix.** Four further permits are only for operators.

**Cost.** Up to 4 MiB of the memory budget's slack.

**Test.** `RequestClassTest.reservesLargeBodiesForOperators`.
