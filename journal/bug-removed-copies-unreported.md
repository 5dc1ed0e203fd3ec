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

## What remains
Without TLS nothing is sent, because the handshake would give the node secret to the address's next owner. With TLS the certificate is
verified first. A handshake that proves the secret without revealing it would close the gap, and was not built.

## Tests
`ReturningVotersScenarioTest.reportsConflictIfCopiesKnowNoCurrentNode`. Its variant without TLS is expected to fail.
