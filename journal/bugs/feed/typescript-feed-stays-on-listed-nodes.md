# The TypeScript feed never used an unlisted node

**Found by** a model's independent test of the feed. With its only listed node dead, the feed had no page and no error. It also retried a revoked token for ever, 200 times a second.

**Cause.** The feed used the calls' selection, which takes spare nodes only after recorded failures, and recorded none. A refusal was final only once the spares had been tried.

**Fix.** `FeedAttempts` tries the listed nodes and three spares in rounds. A refusal is final at the end of its round.

**Cost.** A spare behind a firewall delays a round by 4 s.

**Test.** `feed-attempts.test.ts`.
