# A mass refund is slower than in release 0.4.0

**Found by:** a model's independent test of scheduled calls.

**Symptom.** Refunding 50,000 orders took 30 to 39% longer than in 0.4.0.

**Cause.** The pace is charged five times the duration of each execution, which includes `ParkedCalls.tryAdmitDueCall`. That charge is right, because a backlog may take only a fifth of the executor's time. But the method used streams and a hash set. A build without it was 13% slower than 0.4.0; the cause of that part is unknown.

**Fix.** Partial: the method uses loops.

**Cost.** The refund still takes 19% longer, a median of 2.56 s against 2.15 s. Each figure is from one comparison of six refunds on four cores of a busy machine.

**Test.** [The reproduction](../../../reproductions/found/scheduling/mass-refund-is-slower/README.md) allows 15%, and still fails.
