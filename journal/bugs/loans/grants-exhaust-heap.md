# Calls that borrowed large rows ended each leader in turn

**Found by** independent testing of loans and of functions, by models.

**Symptom.** 100 concurrent reads of 64 borrowed rows of 60 KB halted the owner's leader with `OutOfMemoryError`, and then its
successor. With scheduled calls, that repeated after every restart.

**Cause.** Links had no flow control. An owner copied the values of every acquire into `HeldMessages` and `SendBuffer`, the
receiver buffered all segments, and the borrower kept every grant. One tracked row also kept its whole grant's array.

**Fix.** A lent row cannot change, so a large grant is only a reference until its frame is sent. The other bytes are charged to
the node; docs/architecture.md has the table. Two designs were rejected before they were built:

- Deferring acquires while an owner's buffers are full. The buffers of a few unavailable borrowers would stop all loans, and a
  message of 4 MiB cannot be taken back from a sequenced stream. A reference needs no buffer, so its charge can expire.
- Reserving memory at the borrower before the request. It does not know the sizes, and calls that wait for an unavailable shard
  would hold the reservations.

**Mistakes.** At first, a message whose content was gone encoded to nothing. A segment of only such messages is then an empty
frame, and its stream has a gap for ever. It now encodes to an empty return. Renaming `Lender.handleReturn` broke the test that
injects failures into it by name.

**Cost.** A grant above 16 KiB reads its rows twice. A tracked row is copied out of its grant. A link sends one more frame for each
64 KiB that it receives without answering. Each account can exceed its share by one message of 4 MiB, and each link has 64 KiB
in each direction that is not charged. Throughput was not measured.

**Not covered.** An owner's records of loans and waiters are bounded only by its borrowers' parked calls. Frames in sockets and
relays are bounded by their senders' windows, and not by the receiving node's budget.

**Tests.** `LinkMemoryTest`; `InterruptedDeliveryTest.continuesStreamAfterRepetitionsOfAcknowledgedReturns`.
