# A reused request ID with a negated `long` got the first result

**Found** by reading the [multiplicative fingerprint](../../measurements/executor-regressions.md), by a model. No release had it.

**How it showed.** On one real node, a call had the array `[5, 8]`, and another with its request ID had `[-5, 9]`. In 21 of 40 pairs, the second got the
first one's result instead of `REQUEST_ID_CONFLICT`. With `[-9, 9]`, all 40 were conflicts.

**Cause.** Each step XORed the two halves of a *signed* product. Negating a factor inverts both halves, except for the lowest bits, so the XOR changed only
in those. The next word could cancel that. It takes words that are complements, which an aligned `long[]` has, since its elements have a fixed width.
The hash's test flipped one or two bits of zeros, and so had no such pair.

**Fix.** The product is unsigned. That takes four more integer operations for each word, and was not timed.

**Rejected.** A full `mixBits` for each word has two dependent multiplications. Adding the halves instead keeps the symmetry.

**Test.** `FingerprintsTest.distinguishesAllArraysOfSmallSignedLongs`.
