# A node with an unloadable `application.jar` exited with 1 instead of 78

**Found** by a model's independent test of administration. A test of deploys showed that the [first fix](replaced-jar-with-missing-classes.md) was incomplete.

**How it showed.** With a jar that used a forbidden API, was truncated, or lacked its service entry or a record class, the node exited with 1. Its supervisor would restart it every second.

**Cause.** A node loads its jar before it compares it with the cluster's versions. That failure was an ordinary configuration error, or an I/O error.

**Fix.** It has the same cause as the refusal of an incompatible jar, for which the command exits with 78. A missing or unreadable file still gives 1, since its volume can appear later.

**Cost.** None.

**Test.** `ApplicationChangeTest.refusesUnloadableReplacementAsIncompatible`.
