# A half-close over TLS drops the response

**Found by** independent testing of the clients, by a model. a1e7bf5d has it too. It is open.

**Symptom.** Node.js ends its output with `close_notify` in `socket.end(request)`. Ten such deposits took effect, and none got a
response. As after any lost connection, a retry with the same request ID gets the result.

**Cause.** Netty's OpenSSL engine closes both directions when it receives that alert, although TLS 1.3 closes only one.

**Attempt.** With the JDK's engine, the test passes. That was not kept: it would run every HTTPS handshake and record in Java, on the
loops that also serve native clients, and neither that cost nor the rest of the connection's end was tested. Delaying the alert
until the response is written needs a second parser of TLS records, which can only guess an alert from its length.

**Test.** `TlsHalfCloseTest.sendsResponseAfterCloseNotify` is expected to fail.
