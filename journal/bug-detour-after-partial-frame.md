# The Java client's detour took 1.3 s on any real link

**Found by** independent testing of the fix for slow links, by a model. That fix had introduced it.

**Symptom.** With replies of 15 KB over 100 Mbit/s, a client that was cut off from the leader took 1.3 s for its detour, not 0.4 s.

**Cause.** Any read that completed no frame suppressed detours for 1 s. Outside loopback, most large replies need several reads.

**Fix.** The suppression lasts 50 ms plus eight times the time for which the frame has been arriving, and at most 1 s. Clearing it
when the frame completes would not cover a cut within a frame, nor the pause between two frames on a slow link.

**Test.** `FailoverTest.takesDetourPromptlyAfterReadOfPartialFrameOnFastLink`. Its first version also passed without the fix, and
was changed until it failed.
