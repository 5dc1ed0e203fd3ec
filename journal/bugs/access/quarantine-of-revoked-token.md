# A revoked admin token disabled a function through a restored node

**Found by** a model's independent test of tokens and admission.

## How it showed
The token posted a quarantine report to a restored node that was cut off. After the cut had healed, all nodes refused that function. Release 0.4.0 has it.

## Cause
The route accepted any admin token of the local list, and the node spread the report with its own authority.

## Fix
The route accepts only the token that nodes derive from their secret.

## Cost
None, since no command uses the route.

## Tests
`AccessTest`
