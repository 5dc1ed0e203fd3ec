# The application token could read and write the directory

**Found by** independent testing of access rules, by a model.

## How it showed
A binary connection with only `client.json` sent `CALLS` frames to shard 1,000,000. `readSnapshot` and `storeChange`
both returned `OK`, so the token could change the placement, the nodes' addresses and the deployed application.

## Cause
The directory is an ordinary shard with two public functions, and `FrameRouter` routed a client's frame by its shard ID
alone. No shipped client addresses that shard, so no test did.

## Fix
`FrameRouter.routeClientFrame`, through which every frame of a client or a relay passes, denies the directory's shard to
both tokens. The rule that an export needs the admin token moved there too. The controller does not use the router: it
submits its frames to the local replica. The backup route already accepted only the IDs of data shards, and relays only
the shards of the client's directory.

The first version denied every ID from the directory's on. `ConnectionTest` failed, since an unknown shard must answer
`UNAVAILABLE` with the directory's version, which tells a client to refresh.

## Test
`AccessTest` sends every frame type, every kind of relay frame and every registered HTTP route with each credential.
A new route fails it unless it needs the admin token.
