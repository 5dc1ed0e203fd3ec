# Busy followers ended a client's indirect route

**Found by** a model's independent test of the on-sale. In an evenly loaded cluster, a client that was cut from one leader waited up to 3.5 s, again and again.

**Cause.** The client obeyed a `DECLINE` that only meant that relaying saves no load. It then selected an unreachable relay, and ignored every `OFFER` while that connected.

**Fix.** An indirect route ignores a `DECLINE` that names a load. An `OFFER` replaces a relay that is not ready. Both need the new Java client.

**Cost.** A busy follower keeps the clients that have no other route.

**Test.** `DeclinedIndirectRouteTest`.
