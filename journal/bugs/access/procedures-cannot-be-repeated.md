# Security procedures failed when interrupted, on a full list, or after an upgrade

**Found by** a model's independent test of the administrative commands. The repetitions of `--finish`, `revoke` and `renew-certificates`, and the proof, were found while fixing these.

| Symptom | Cause | Fix |
|---|---|---|
| After an interrupted `token rotate`, the only way forward kept a secret that nobody had seen | A token could have only two secrets | A repetition adds another. Replacing the second was rejected, since clients can be using it. |
| A repeated `--finish` or `revoke` failed without naming the nodes that still accept the secret | Both refused before they waited | `--finish` succeeds. `revoke` waits and names the nodes, but still exits with 1, since the name can be misspelled. |
| A full list refused `token rotate admin` | New tokens and rotations shared 32 KiB | Rotations can extend the list to 50 KiB |
| A repeated `renew-certificates` refused its own output | It needed an empty directory | It accepts a directory that has only a renewal's files |
| A node of a cluster from 0.3.0 did not start after step 1 of replacing the node secret | Its `nodeSecret` was refused beside `nodeSecrets` | It counts as the first entry |
| During step 2, a starting node's version check found no peer | `SecretProof` accepted only the first secret | It accepts all |

**Cost.** A controller of release 0.4.0 reads a list of over 32 KiB, but stores only one that fits. So finish the rotations of a full list before a rollback.

**Tests.** `TokenLifecycleTest`, `CertificateRenewalTest.repeatsInterruptedRenewalIntoSameDirectory` and `SecretProofTest.acceptsEverySecretDuringReplacement`.
