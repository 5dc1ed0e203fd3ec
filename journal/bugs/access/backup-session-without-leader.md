# A restored node opened a backup session for a revoked token

**Found by** a model's independent test of tokens and admission, as a lead.

## How it showed
It followed from the code: a restored replica that was cut off answered `OpenSession`, which gives access to all its rows.

## Cause
Only the preceding `GetLoad` required a leader, and a caller can omit it. The feed and the archive always require one.

## Fix
`OpenSession` has the same condition. A leader's node sends the current tokens ahead of its first frame.

## Cost
A replica that loses its leader between the two requests refuses the session, as it would have refused the first request.

## Tests
`RevocationScenarioTest.opensNoBackupSessionBeforeRestartedReplicaHasLeader`
