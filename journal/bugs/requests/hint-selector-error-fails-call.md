# An `Error` of an `alsoAccesses` selector failed the call

**Found by** a model's independent test of array homes and imports.

**How it showed.** An `AssertionError` in the selector gave `INVALID_ARGUMENT`, although a `RuntimeException` was ignored.

**Cause.** `ClientCall` caught only the latter.

**Fix.** It ignores every failure but a transient one, such as an exceeded limit.

**Cost.** None.

**Test.** `ChangedArgumentsTest.executesCallWhoseHintSelectorThrows`.
