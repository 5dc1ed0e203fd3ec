# A saturated leader delayed other shards' calls

**Partly fixed. Found by** a model's measurements of a tour, and reproduced by [a script](../../../reproductions/known/onsale/known-j11-saturated-leader-delays-other-events/README.md).

**How it showed.** An isolated event's nodes ran 3 ms in every 100. Of 3,000 purchases of other events by the same fans, 365 and 395 took over 300 ms, and up to 4.2 s.

**Cause.** Parking a call costs little, so the leader borrowed more wallets than it could use and return. An owner cannot reclaim a row.

**Fix.** `SaturationDetector` leaves clients' calls in their queue while as many are parked as end in three timer ticks, and at least 64. It starts only when ticks
that are 75 ms apart outnumber the others by 24, and another shard has waited for a borrowed row within 5 s. Ten ticks at the limit without an ended call suspend it, since an owner is then the cause.
In three runs on a busy machine, 20, 47 and 106 purchases took over 300 ms; the run with 47 preceded the suspension. The score stayed below 6 in `CrowdTest`, `SaleStartTest` and the other tests of loans.

**Rejected.** A first version refused such calls with `OVERLOADED`. It had 89 slow purchases, but the parked calls that ended fell from about 800/s to 200/s, probably because each refusal takes an execution.

**Cost.** While the limit applies, calls that borrow nothing also wait in the queue, for about ten ticks at a time if an owner is unavailable. The throttled sale's own rate varied from 0 to 2,000/s with and without the fix, so its change is unknown.

**Test.** `SaturatedBorrowerTest`.

**Open.** The slowest purchase still took 1.4 to 4.7 s. The limit starts after seconds, so that a cold start does not reach it: `limitsLoansWithinOneSecondOfThrottling` is expected to fail.
It ignores scheduled calls, and a leader whose commits alone are slow. The controller still moves no event away from a slow leader.
