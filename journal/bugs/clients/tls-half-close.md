# A half-close over TLS dropped the response

**Found by** independent testing of the clients, by a model. a1e7bf5d has it too.

**Symptom.** Node.js ends its output with `close_notify` in `socket.end(request)`. Ten such deposits took effect, and none got a response.

**Cause.** Netty's OpenSSL engine closes both directions when it receives that alert, although TLS 1.3 closes only one.

**Fix.** The alert is encrypted and can be padded, but it is always its sender's last record. While a response is pending, `CloseNotifyDelayer` withholds the last byte of
whichever record ends the input, and the end of the input behind it. More input, the end of the response or the start of a watch releases them. All ten deposits then got responses.

**Rejected.** The JDK's engine supports the half-close, but would run every HTTPS handshake and record in Java, on the loops that also serve native clients.

**Cost.** The record headers of HTTPS input are read twice; not measured. The last pipelined request is decrypted after the previous response.

**Test.** `TlsHalfCloseTest`.
