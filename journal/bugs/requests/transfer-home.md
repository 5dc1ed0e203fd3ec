# A `transferFunds` retry that changed only `home` paid twice

**Found by** independent testing of request IDs, by a model.

## How it showed
A transfer of 100 cents with `home=SENDER` was repeated with its ID and `home=RECIPIENT`. Both returned `OK`, and 200
cents moved. The manual told callers to choose the busier wallet, which can differ between attempts.

## Cause
A request ID is scoped to its home partition, and the argument `home` selected that partition.

## Fix
A transfer always runs at the sender. The field remains, because the fingerprints of stored results include it.

An earlier release may have stored the result at the recipient. `RecipientHomeRevision` declares that, so for an ID that
can predate the upgrade the shard looks there first, as after [a deploy](retry-after-home-change.md).

A cluster that had deployed the ticketing jar kept the bug, and `deploy` refused the fixed jar for its changed home.
Independent testing of this fix found that. A jar's declared revision now permits the change, and adds its homes to the lookups.

Keeping both homes was considered. Two concurrent attempts would then have to exclude each other across shards, through a
row for each request ID that no function can see and that the earlier releases never wrote.

## Cost
Transfers to one busy wallet now borrow that wallet, instead of running on its shard.

## Tests
`TransferRetryTest`, `RetryAcrossVersionsTest.deploysDeclaredHomeChangeAndFindsTheResultsOfBothHomes`, and `ReleasedDataTest` on a cluster and a backup of a1e7bf5d. The latter first passed without the
revision: its transfers form a ring, so paying each twice left every balance unchanged. It now reads the sender's balance
after each retry.
