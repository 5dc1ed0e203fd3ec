# An `Error` in a watched result failed all calls of its client

**Found by** a model's independent test of the clients.

## How it showed
The constructor of a watched result had an `assert`, which only the client evaluated. Ten times a second, the client restarted and failed every pending call.

## Cause
`WatchedRead` caught only a `RuntimeException` from the decoder, unlike a call. The watch outlived each restart.

## Fix
It catches what a call does, and gives the listener `FUNCTION_FAILED`. This costs nothing.

## Test
`WatchTableTest.deliversErrorThatTheConstructorOfAResultThrows`
