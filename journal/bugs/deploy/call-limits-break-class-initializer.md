# The limits of a call broke a class initializer

**Found by** a model, in earlier work on the guards, which left a test that was expected to fail.

**How it showed.** A class that only reflection reaches was initialized within a call. If the initializer exceeded the call's limits, the class stayed unusable.

**Cause.** Only the reachable classes were initialized with the application, under its higher limits.

**Fix.** Each class initializer runs under those limits. The call that triggers it can still fail afterwards.

**Cost.** Such an initializer can hold its thread for up to 5 s, once.

**Test.** `LoadedApplicationTest.initializesReflectivelyLoadedClassOutsideTheLimitsOfACall`.
