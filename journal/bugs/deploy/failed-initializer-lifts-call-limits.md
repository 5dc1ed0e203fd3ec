# A failed class initializer lifted the limits of its call

**Found by** a model's independent test of limits.

**How it showed.** A function caught the failure of `Class.forName`, and its later loop blocked two leaders for seconds.

**Cause.** [An initializer's higher limits](call-limits-break-class-initializer.md) ended only where it returned.

**Fix.** `InitializerLimitInserter` also ends them in an exception handler around the whole initializer.

**Test.** `LoadedApplicationTest.restoresLimitsOfCallAfterFailedClassInitializer`.
