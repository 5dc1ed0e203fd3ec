# The feed split and reordered transactions on borrowed rows

**Found by** a model's inspection of the code, and another's test of the feed. With no fault, about a quarter of the pages ended between a balance and its ledger entry,
and some receipts preceded the charge that was acknowledged before them.

**Cause.** The feed reads the owner's log, which gets a borrower's transaction later and row by row. `FeedChecker` compared consumers only with each other and with the
final rows.

**Fix.** A consumer withholds a partition's changes until a batch ends without a loan of it. See the [design](../../design/feed-and-loans.md). It applies from cluster
version 3, and not to a Java client of 0.4.0.

**Cost.** A partition's changes wait for its loans, also while a borrower is down. A partition that is always lent gets a gap of about one loan twice a second. Cursors
have a second format.

**Test.** `FeedLoanScenarioTest`, and `FeedChecker` in the `list-append` simulations.
