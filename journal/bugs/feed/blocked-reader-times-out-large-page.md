# A blocked reader counted as a wait for a large page

**Found by** a model's independent test of the heap's leases, as a lead.

**Symptom.** By the code, an HTTP stream that was refused a lease, and whose reader then blocked for a minute, ended with `UNAVAILABLE` at its next refusal.

**Cause.** `LargePageAdmission` measured from the first refusal, although a stream with a full buffer makes no attempts.

**Fix.** 5 s without an attempt restart the timeout.

**Cost.** None.

**Test.** `LargePageAdmissionTest`.
