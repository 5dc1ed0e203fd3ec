# One caller's timeouts refused a function for all callers

**Found by** a model's independent test of the limits.

**How it showed.** Eight outstanding calls that exceeded the CPU limit made cheap calls in another partition wait for seconds, or get `OVERLOADED`.

**Cause.** `RunawayThrottle` had one token bucket for each function, whoever emptied it.

**Fix.** The bucket has twice the tokens, and a partition with a timeout in the last minute gets only the first half. The rate of timeouts is unchanged.

**Cost.** A burst can have 20 timeouts. Other callers in the same partition are still refused, and so are all once the timeouts keep coming from new partitions.

**Test.** `RunawayThrottleTest`.
