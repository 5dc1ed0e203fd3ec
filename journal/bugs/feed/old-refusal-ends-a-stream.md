# One refusal of a large page could end a stream

**Found by** a model's independent test, from the code. The test below reproduced it.

**Cause.** The 60 s of `LargePageAdmission` kept running while the stream's own reader was blocked.

**Fix.** The wait starts again after 10 s without an attempt.

**Cost.** None.

**Test.** `LargePageAdmissionTest`.
