# Copies of removed nodes served a second history without a report

**Found by** a review of the fault checks, by a model.

## How it showed
All first nodes were replaced and removed. Old copies of them were then started together, and served their own history.

## Cause
The copies knew no current node, and no node contacted a removed one, so the histories were never compared.

## Fix
The directory's leader sends one frame every 5 s to a removed node, each in turn (`RemovedNodeProber`). A copy that answers gets the
directory, and the existing check of its removal reports the conflict and stops it from serving. A time limit was rejected: copies can
start at any time. With 100 removed nodes, a round takes over 8 minutes, during which the copies serve.

At first nothing was sent without TLS, because the handshake would give the node secret to the address's next owner. A connection to a
removed node now starts with a probe in which both sides prove the secret with an HMAC of a random challenge (`SecretProof`). The code
covers the cluster, both node IDs and the direction, so neither an echo nor a current node can supply the answer. Only then does the usual
handshake follow, on a second connection.

## Cost and limits
One more connection for each dial of a removed node. Without TLS, the address's next owner sees an HMAC, against which it can test guesses of
a secret that an operator chose; a generated one has 192 bits. It could also forward the challenge to a running copy of that node.

## Tests
`ReturningVotersScenarioTest.reportsConflictIfCopiesKnowNoCurrentNode`, and `RemovedNodeProbeTest` with real sockets and without TLS.
