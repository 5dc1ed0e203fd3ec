# A hold ends in one transaction

**Problem.** A hold ended twice. `checkoutHold` and `releaseHold` compared the time with `expiresAt`, while seats, counts and
`maxSeatsPerFan` waited for the scheduled call. During a backlog of expiries, a fan got `HOLD_NOT_FOUND`, and then
`FAN_LIMIT_EXCEEDED` because of that hold.

**Reproduction.** `HoldExpiryScenarioTest` lets 20,000 holds expire during an outage. The purchase after `HOLD_NOT_FOUND` got
`FAN_LIMIT_EXCEEDED`, or `SEAT_UNAVAILABLE` for another fan. `hotshard check` had missed it, because its model allowed exactly this.

| Option | Verdict |
|---|---|
| A hold can be checked out until its scheduled call runs | Consistent and free, but breaks the promise about `expiresAt` |
| Every call on the event first ends the overdue holds | Unbounded work in a purchase, and reads cannot write |
| Every call on the event waits while a hold is overdue | A backlog would stop the sale |
| A checkout of an overdue hold gets a retryable error | Checkouts, which have priority, would fail during a backlog |
| The engine runs the scheduled call out of order, and repeats the checkout | A new call state for the same effect as the next option |
| **The call that finds its hold overdue ends it** | Chosen. It does the work of one expiry, and a purchase runs no new code. |

Only those two functions could call a hold ended while its row existed. Every other answer reads rows, so all now agree.
The chosen option needs a rejection that commits, `Result.rejectAndCommit`. The engine treats it as it does an OK result, and
neither the reply nor the stored result differs from a plain rejection. The scheduled call later finds no hold.

**What remains.** An overdue hold that its fan does not touch keeps its seats until its scheduled call runs. No answer contradicts that.

**Tests.** `HoldsTest.countsHoldNowhereAfterHoldNotFound` and the scenario fail without the fix. `TicketingModel` lost its exception
(`VerdictTest.detectsAHeldSeatAfterHoldNotFound`). The simulated ticketing workload reads the seat map after each
`HOLD_NOT_FOUND` (`EndedHoldChecker`). That alone found the bug in none of 300 seeds, because a few due calls run before any client's.
`LateExpiryApplication` therefore delays the scheduled calls of every fourth fan, and 29 of 30 seeds then fail without the fix.
