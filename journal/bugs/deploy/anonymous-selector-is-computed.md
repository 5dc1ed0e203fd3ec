# A home selector that is an anonymous class counts as computed

**Found by** a model's independent test of the manual. `deploy` refused to replace a lambda with an equivalent anonymous class.

**Cause.** `HomeInference` inspects only lambdas and method references.

**Not fixed.** The rule decides where results are stored, so every release must infer the same rule from a deployed jar. A fix needs the history to record which rule each function has, as it does for constant strings.

**Test.** `AnonymousSelectorTest`, which is expected to fail.
