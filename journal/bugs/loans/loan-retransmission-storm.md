# Large loans were retransmitted until their calls timed out

**Found by** independent testing of loans over slow networks, by a model.

**Symptom.** Four reads that borrow 14 MiB in all over 100 Mbit/s took 18 s and 233 MiB, and then failed for 30 s.

**Cause.** A grant of 4 MB takes longer than three urgent timeouts, so the link's frames go through other nodes. A probe's answer
then overtakes the grant and shows a gap. Each further probe requested the gap again, and each copy delayed all later segments.

**Fix.** `RetransmissionDelay` repeats a gap above 8 KiB only after the time that its bytes take at 80 Mbit/s. That time grows
fourfold with each repetition and outlasts the gap, since the next segments wait behind the copy. It shrinks when a gap closes
promptly, and is reset after 10 s without a large gap. A receiver that has dropped segments for lack of memory says so in
`StreamHeader`, and gets them at once.

**Cost.** A lost segment of 4 MB is repeated 0.4 s later than before, and after a second loss 1.6 s later. One of 256 KiB waits for
the next probe. A link frame has one more byte.

**Failed attempts.** With a backoff factor of 2, which an acknowledgement within a quarter of the delay undid, a link of 20 Mbit/s
kept carrying copies. With the delay alone, the real network still carried up to four times the payload: the client
[repeated the waiting calls](../network/detour-repeats-parked-calls.md).

**What remains.** A grant for a predicted call that takes over 250 ms is returned unused and requested once more (`PredictedAcquires`).

**Test.** `LargeLoanRetransmissionTest`.
