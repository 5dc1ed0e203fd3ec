# An acknowledgement covered returns that were never applied

**Found by** a code review and by independent testing, by models.

**Symptom.** After a swallowed `OutOfMemoryError` in `Lender.handleReturn`, 12 of 140 acknowledged transactions were lost.

**Cause.** The link took a segment before it applied its messages, so the error dropped the rest. The next `ReturnAck` is
cumulative, and the borrower deleted the only copy of the values. [Halting](../memory/swallowed-out-of-memory-error.md) is the first defense.

**Fix.** The protocol no longer depends on it.

- A message leaves the `ReceiveBuffer`, and its segment is acknowledged, only after its handler has returned.
- A leader whose handler has thrown throws at every later poll, since the message may be half applied.
- Each return names the last unacknowledged one before it. After a gap, the owner applies and acknowledges none, and asks the
  borrower to repeat them. That also covers a return that the sender loses.

Moves needed no change: `Progress` reports a sequence that advances only after its chunk is applied.

**Cost.** One more number in each return, and protocol version 3.

**Tests.** `InterruptedDeliveryTest`: `requestsReturnThatWasDroppedFromItsSegment` and `stopsLeaderWhoseHandlerHasThrown`.
