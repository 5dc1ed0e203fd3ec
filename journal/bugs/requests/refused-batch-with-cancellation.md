# A refused batch reported the cancellation of a committed write as not applied

**Found by** a model's independent check of recorded histories.

**How it showed.** A stopping node refused a batch with `Hotshard-Single-Delivery: true` and a `"cancel": true` call. The outcome was `NOT_APPLIED`, although the deposit had committed.

**Cause.** `SingleDelivery` recognized a cancellation only by its path.

**Fix.** The refusal of a whole batch is `UNKNOWN` unless the node has the complete body, and that cannot contain the field. It searches the text, because
an overloaded node should not parse what it refuses, and a malformed batch can hold a cancellation too.

**Cost.** One copy and three substring searches for each batch with the header. A batch that is refused before its body has arrived is `UNKNOWN`, even without a cancellation.

**Test.** `OutcomeTest.leavesOutcomeOfRefusedBatchWithCancellationUnknown`.
