# An `alsoAccesses` selector that threw failed the call

**Found by** a model's review of the engine.

**How it showed.** A valid call got `INVALID_ARGUMENT`, although the selector is documented as only a hint.

**Cause.** It ran in the same `try` block as the constructor and the home selector.

**Fix.** After a `RuntimeException`, the call has no hint. The limits of CPU time and allocation still apply.

**Cost.** None.

**Test.** `ChangedArgumentsTest.executesCallWhoseHintSelectorThrows`.
