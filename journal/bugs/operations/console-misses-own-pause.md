# The console stayed healthy while its node was paused

**Found by** independent testing of the console in a browser, by a model.

**Symptom.** After SIGSTOP of the serving node, the page showed "Healthy" for 9.4 s. The manual allows a node 1 s.

**Cause.** The only detector was the 8 s timeout of the snapshot's request.

**Fix.** While a snapshot is over 200 ms late, the page probes `/health/live`, and shows "Disconnected" once a probe has had no
answer for 1 s. With the wait for the next poll, that took 2.3 s.

**Rejected.** A shorter timeout for the snapshot would be a false alarm whenever another node is paused, since the survey waits 1 s for it.

**Cost.** Up to five probes a second from each page, while a snapshot is late.

**Test.** `console.test.ts`: "shows the pause of its own node" and "stays connected while a snapshot is slow".
