# A revoked token kept an operator's limits on its connection

**Found by** a model's independent test of tokens and admission, as a lead.

## How it showed
It followed from the code: a connection that had presented its token only on a public route stayed open after the revocation, without the limits of callers that have no token.

## Cause
A connection's limits were selected once, and a revocation closes only the connections that a route has authorized.

## Fix
Each request tests whether the token that selected the limits is still valid. Otherwise, unless the request has another valid token, it counts as one without a token and is the connection's last.

## Cost
One lookup in a hash map for each test.

## Tests
`OutdatedTokenListTest.closesConnectionThatPresentedRevokedTokenOnlyOnPublicRoute`
