# The numbered-seats example released seats under another fan ID

**Found by** a model's independent test of the examples.

**How it showed.** A fan bought the limit of 4 seats, registered again with another ID, and cancelled. The new ID's count was -4, so it could buy 8.

**Cause.** The order stored only the address, and the cancellation looked up its current ID. `FanLimits` stored a negative count.

**Fix.** The order stores `fanId`, so a cancellation reads no fan, and also works after an erasure. A count stops at 0. Throwing instead would make
an imported order without a count impossible to refund.

**Cost.** An order that the earlier example stored has `fanId=0`.

**Tests.** `NumberedSeatsTest.releasesSeatsUnderTheFanIdThatBoughtThem`, `SeatsTest.raisesNoLimitByReleasingSeatsOfAnotherFan`.
