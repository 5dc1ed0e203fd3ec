# An HTTP watch with an unescaped key watched another row

**Found by** a model's independent test of the clients.

## How it showed
A watch whose URL had `josé` as unescaped UTF-8 delivered the row of `josÃ©`.

## Cause
Netty's query decoder reads unescaped bytes as Latin-1, and replaces escapes that are not UTF-8.

## Fix
A query that is not percent-encoded UTF-8 gets status 400. Requests without a query pay nothing.

## Test
`WatchRouteTest`
