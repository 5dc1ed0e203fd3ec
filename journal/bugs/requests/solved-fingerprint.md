# A reused request ID with constructed arguments got the first result

**Found by** the model that [widened the fingerprint](request-fingerprint.md), and shown on real processes by a model's independent test of the engine.

**How it showed.** The last eight bytes of a second payload were computed to give the first one's fingerprint. The call got `OK` instead of `REQUEST_ID_CONFLICT`.

**Cause.** The hash combined its last word by exclusive or, and its final step is invertible. The CRCs of earlier releases, which any result without a tag also accepted, are linear.

**Fix.** From cluster version 3, a result has a SipHash-1-3 and a tag, and matches no other kind of fingerprint. Earlier results keep theirs until they expire.

The hash has no secret, since a restored cluster and every front end's retry must keep matching, and the directory can be lost. Matching a given result takes about 2^63 attempts. A caller that chooses both
payloads needs about 2^32, and then only gets its own first result.

**Cost.** One byte for each result, and one round for each word of the arguments plus four. Until version 3 is active, a call computes both hashes. The time was not measured.

**Tests.** `RequestFingerprintTest`: `refusesArgumentsThatWereSolvedForAnEqualFingerprint` and `matchesResultFromBeforeClusterVersion3`. `SipFingerprintsTest` has reference values.
