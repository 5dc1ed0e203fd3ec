# Kafka tasks beyond the limit of streams never delivered

**Found by** a model's test of the connector. Four of twelve tasks stayed `RUNNING` without their slices. A running TypeScript feed had the same loop.

**Cause.** `OVERLOADED` was retried without a limit, although the other streams never end.

**Fix.** Both fail after 45 s of refusals, or after 10 minutes if some nodes have other failures (`OverloadTimeout`, `FeedAttempts`).

**Cost.** A task that has failed in this way needs a restart.

**Test.** `OverloadTimeoutTest` and `feed-attempts.test.ts`.
