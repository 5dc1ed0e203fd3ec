# One clock beyond 2248 starved waiting calls

**Found by** a model's independent test of the core.

**How it showed.** One of three nodes stepped 250 years ahead for 3 s. Transfers to a busy wallet then waited 4 to over 10 s, while later ones overtook them.

**Cause.** A call's timestamp has 43 bits for the leader's wall time. Grants spread that time to all shards, whose new calls got negative timestamps, and so counted as the oldest.

**Fix** (`CallTimestamps`). A wall time beyond 2^42 ms, in 2109, is ignored, and the logical clock counts on. So is a time near the overflow that an owner of release 0.4.0 sends. Clamping
would have left no room to count. In the same test, the longest wait is now 337 ms.

**Cost.** None. A leader of release 0.4.0 still overflows.

**Test.** `CallTimestampsTest`.
