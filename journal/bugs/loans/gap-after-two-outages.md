# The outages of two borrowers stopped a third one's calls for 3.2 s

**Found by** a model's independent test of loans.

## How it showed
One borrower of a partition paused for 2 s, and a second one for longer. Five seconds after the first pause began, a third shard's calls for free rows of that partition waited 3.2 s. Release 0.4.0 has no such wait.

## Cause
The owner took the first outage for the duration of a loan, and so gave its [gap](../../design/feed-and-loans.md) the longest timeout. The second borrower's loan began after the sample, so it did not prevent that gap.

## Fix
Before a gap with a timeout above the minimum, the owner measures again, with the rows that are lent then. An unavailable borrower thus prevents the gap, and an outage that has ended no longer sets its timeout.

## Cost
If loans take over 50 ms and always overlap, the feed delivers that partition one loan and up to 250 ms later. Three outages that overlap in turn can still cause one long gap.

## Test
`FeedLoanScenarioTest.lendsFreeRowsAfterTheOutagesOfTwoBorrowersOverlap`
