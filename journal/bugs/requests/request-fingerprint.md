# A reused request ID could get the result of other arguments

**Found** by a review of a1e7bf5d's code, by a model.

**How it showed.** Among some tens of thousands of random commands, two have the same CRC32C. The second one, sent with the first one's
request ID, got the first result and not `REQUEST_ID_CONFLICT`. It had no effect.

**Cause.** A stored result kept only 32 bits of its call.

**Fix** (now `LegacyFingerprints`). It keeps 63 bits: the earlier 32, and 31 of a CRC with another polynomial. The remaining bit is always set. It
lies where an earlier result has the first byte of its reply, which is 0 or 1, so results of both forms can share a file.

**Cost.** 4 more bytes for each result and each lookup, and a second checksum for each call. Results that a1e7bf5d stored keep their 32 bits
until they expire.

**Rejected.** A cryptographic digest would also stop a caller who constructs a collision, at a cost on every call. That caller
holds the application token, and can only have its own second request answered with its first one's result.

**Tests.** `RequestFingerprintTest`. The upgrade tests retry requests whose results b3c411d and a1e7bf5d stored.
