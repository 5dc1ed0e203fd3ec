# TLS handshakes without a token had no limit

**Found by** a model's independent test of input without a token, as a lead.

**Symptom.** One sender made a loop perform 146,065 handshakes in 10 s. A call on an open connection took up to 63 ms.

**Cause.** A handshake precedes the token, and nothing charged it.

**Fix.** On both ports, a handshake takes one of its loop's 10,000 permits, and its authentication returns it (`HandshakeLimit`). So clients with a token have no rate
limit. Other permits return at 4,000 a second. Without a permit, handshakes wait, and source addresses are served round-robin. A connection that closes while it waits costs none. The same flood then got 47,649 handshakes.

**Wrong guess.** The first version allowed 1,000 a second. A handshake takes only 70 µs, so that delayed clients behind the flood's address far more than the loop needed.

**Cost.** During a flood, new connections from its address wait in its queue, as all do behind a proxy that hides addresses: a median of 55 ms in that case. Permits count handshakes, so a certificate with a slower key takes more of the loop.

**Tests.** `HandshakeLimitTest`, and `reproductions/found/access/handshakes-without-token-saturate-loops`.
