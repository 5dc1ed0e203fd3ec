# A call's limits can leave a reflectively loaded class unusable

**Found by** independent testing of the clients, by a model, as a lead from reading the code.

**Symptom.** A static initializer exceeded the allocation limit of the call that loaded its class with `Class.forName`. Later calls got
`NoClassDefFoundError`. The CPU limit interrupts in the same way. This was reproduced in a unit test only.

**Cause.** Only the classes that are reachable from the application are initialized when the jar loads. The JVM never repeats a failed initializer.

**Not fixed.** Two fixes were considered, and neither was tried. Initializing every class or service provider would run unchecked library code that no call uses,
also in deployed jars. Giving an initializer the 5 s of a jar's loading during a call would block the shard's thread for that long.

**Test.** `LoadedApplicationTest.initializesReflectivelyLoadedClassOutsideTheLimitsOfACall`, which is expected to fail.
