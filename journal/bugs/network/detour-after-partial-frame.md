# The Java client's detour took 1.3 s on any real link

**Found by** independent testing of the fix for slow links, by a model. That fix had introduced it.

**Symptom.** With replies of 15 KB over 100 Mbit/s, a client that was cut off from the leader took 1.3 s for its detour, not 0.4 s.

**Cause.** Any read that completed no frame suppressed detours for 1 s. Outside loopback, most large replies need several reads.

**Fix.** The suppression lasts 50 ms plus 50 times the time for which the last frame has been arriving, and at most 1 s. Clearing it
when the frame completes would not cover a cut within a frame, nor the pause between two frames on a slow link.

**A failed first version** had a factor of eight, and ignored the read that completed a frame. Independent testing, by a model, saw
the livelock at 2 Mbit/s return in 4 of 5 runs (`FailoverTest.takesNoDetourInPauseAfterFrameThatArrivedSlowly`).

**Test.** `FailoverTest.takesDetourPromptlyAfterReadOfPartialFrameOnFastLink`. Its first version also passed without the fix, and
was changed until it failed.
