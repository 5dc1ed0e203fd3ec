# A reachable node was not reached

**Found by** independent testing of routing, and a code review, by a model.

## How it showed
After 32 node IDs had been used, two nodes did not route around their cut link, and every cross-shard call timed out. A
cluster whose host names had two addresses, of which the first refused, never formed.

## Cause
Intermediaries were only the neighbors in a grid of IDs, and IDs are never reused. `PeerDialer` used a host's first address.

## Fix
Any connected node follows the neighbors as an intermediary, and up to 32 nodes all stay connected whatever their IDs.
`PeerDialer` tries each address in turn.

A grid of ranks instead of IDs was considered. Each removal would then change most nodes' neighbors, at different moments.

## Tests
`LinkRelayTest.routesAroundCutLinkThroughNodeThatIsNoNeighbor`, `PeerDialerTest`.
