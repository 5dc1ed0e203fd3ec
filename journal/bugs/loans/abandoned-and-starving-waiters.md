# Abandoned or starving calls blocked loans between healthy shards

**Found by** independent testing of loans, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| Calls that had timed out on one unavailable wallet kept their shard from borrowing any row of its healthy owner | Only a call that woke was checked for abandonment | The timer wakes an abandoned call that waits for another shard's row, and the executor refuses it |
| A call whose row's key changed in each execution stayed parked for ever, and kept its other rows | The same | The same |
| One node's fast clock starved its calls for a busy row | Only the holder of a row heard of its oldest waiter, so the other borrowers kept issuing older timestamps | Each grant carries the owner's latest timestamp |

Expiring the waiters of owned rows too was tried. `LoanScenarioTest.reclaimsNoRowOnTimeout` expects them to stay, and they count
against the limit of the shard that has the row, so they delay no other calls.

**Cost.** One more number in each grant.

**Calls that are not abandoned** could still use up the owner's limit, while their clients waited or retried. The last eighth of that
limit is now kept for calls whose rows have no waiter. Calls for a busy row are refused that much earlier. Calls whose keys change have
[a fix of their own](changing-row-keys.md).

**Tests.** `RowWaitTest`.
