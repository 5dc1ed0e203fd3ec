# The next owner of a removed node's address could test guesses of the node secret

**Found by** the model that added [the probes of removed nodes](../recovery/removed-copies-unreported.md), which left it open.

**Symptom.** Without TLS, each probe carried an HMAC whose key was the node secret. An operator can choose a guessable one.

**Cause.** The key had no other entropy.

**Fix.** From cluster version 3 on, the key is derived from the secret and the random admin token of `init`. A secret of 48 hexadecimal digits, as `init` and the
manual generate it, remains the key, so that a copy which runs release 0.4.0 is still found.

**Cost.** With a chosen secret and cluster version 3, such a copy is found only if it contacts a current node. Whoever has had the admin token of `init` can still test guesses.

**Test.** `SecretProofTest.hidesChosenSecretFromGuesses`.
