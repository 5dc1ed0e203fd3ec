# `--exit-when-idle` ended before an acknowledged change

**Found by** a model's inspection of the code. While a borrower's leader was paused, a snapshot ended normally with a balance below the one that a caller had received.

**Cause.** The leader answered `Locate` with its log's end, although a lent row's committed value can be only in its borrower's outbox.

**Fix.** The answer waits until each partition that was lent at the request has been settled (`PendingLocate`).

**Cost.** A feed neither starts nor exits while a row of its tables is lent to an unavailable shard.

**Test.** `FeedLoanScenarioTest.neitherStartsNorEndsBeforeAnAcknowledgedChangeHasReturned`.
