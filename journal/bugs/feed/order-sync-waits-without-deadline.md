# order-sync waited without a deadline for a lock and for a response

**Found by** a model's independent test of the examples.

| Trigger | Cause | Fix |
|---|---|---|
| The consumer's machine crashes | PostgreSQL keeps the session, and its advisory lock, until the kernel's keepalive of two hours. | Each session sets its own keepalives and `tcp_user_timeout`. The wait for the lock is logged, and both connections have a `socketTimeout`. |
| A mail response stalls after its headers | `HttpRequest.timeout` ends with the headers. | The timeout covers the whole exchange, which is then cancelled. |

**Test.** `OrderSyncExampleTest.boundsItsWaitsForAMailResponseAndForACrashedSession`.
