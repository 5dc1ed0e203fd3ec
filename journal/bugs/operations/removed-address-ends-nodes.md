# The next owner of a removed node's address could end nodes

**Found by** independent testing of [the probe of removed nodes](../recovery/removed-copies-unreported.md), by a model. It was never released.

**Symptom.** Without TLS, a listener at such an address answered the probe with `PERMISSION_DENIED`. Each leader of the directory then exited with code 78.

**Cause.** In an answer to a dial, that code means that another process has this node's ID. The probe believed it before any proof of the secret.

**Fix.** The probe treats every refusal as a failed dial.

**Test.** `RemovedNodeProbeTest.survivesRefusalByNextOwnerOfAddress`.
