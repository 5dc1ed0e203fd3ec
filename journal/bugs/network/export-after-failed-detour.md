# An export returned wrong rows after a failed detour

**Found** by independent testing of the detours for exports, by a model. That change introduced it, and it was never released.

**How it showed.** A client was cut off from one of four nodes at a time. An export of a constant table of 60 rows returned 77, without an error.

**Cause.** After a failed detour the client selected a relay for crowds. Taking back the export's attempt then ended that relay's use in the middle of
a poll. The attempt was listed under the relay's connection and sent on the leader's, whose reply matched another call's ID.

**Fix.** A client with administrative calls selects no such relay, and a poll sends nothing once its destination has changed.

**Cost.** None.

**Test.** `ExportDetourTest`.
