# A jar with many array literals could not be deployed

**Found by** a model's independent test of limits.

**How it showed.** The deploy of a jar that uses `FastMath` of Commons Math failed with `MethodTooLargeException`, also in 0.4.0.

**Cause.** The charge before each array took a class initializer past 64 KiB.

**Fix.** A method that has no room for those charges loads without them. All other methods keep them.

**Cost.** Only the watchdog counts that method's arrays, after their allocation. Release 0.4.0 cannot load such a jar.

**Test.** `LoadedApplicationTest.loadsMethodThatHasNoRoomForArrayCharges`.
