# One caller's timeouts refused a function for all callers

**Found by** a model's independent test of the limits.

**How it showed.** Eight outstanding calls that exceeded the CPU limit made cheap calls in another partition wait for seconds, or get `OVERLOADED`.

**Cause.** `RunawayThrottle` had one token bucket for each function, whoever emptied it.

**Fix.** The bucket has twice the tokens, and a partition with a timeout in the last minute gets only the first half. The rate of timeouts is unchanged.

Timeouts in ever new partitions still emptied it. So while it is empty, a call in another partition runs as a trial, which gets `OVERLOADED` after 0.5 ms of CPU time.
With eight such callers, a cheap call had 441 results in 15 s instead of 9, and its longest gap fell from 7.2 to 0.4 s.

**Cost.** A burst can have 20 timeouts. Aborted trials take up to a tenth of the thread, which is at most 200 a second; beyond that, all calls of the function are refused.
So are other callers in a partition that times out.

**Test.** `RunawayThrottleTest`.
