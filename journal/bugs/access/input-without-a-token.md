# A caller without a token stopped a node

**Found by** a model's independent test of the limits.

## How it showed
1,500 connections that pipelined probes filled the heap, and the node still answered nothing 40 s after they had closed. 100,000 abandoned requests for `/metrics` made it refuse every HTTP call for over 30 s.

## Cause
The decoder turned a whole read buffer into request objects, which nothing charged. Each scrape queued its own formatting. All requests shared the limits of calls, but only calls were refused.

The same sharing had more forms. A call without a token took one of `maxClientConnections`, unread responses of any route took the calls' memory, and an operator could hold every permit for large bodies.

## Fix
- Calls, operators and connections without a token have separate limits for requests in progress and for unread responses (`RequestClass`, `HttpMemory`).
- The decoder stays at most one request ahead, and waiting or incomplete input is charged (`GatedRequestDecoder`). Beyond the limit, [the oldest holders close](incomplete-heads.md); a plain probe is exempt.
- Concurrent scrapes and probes share one result. Each public path has a limit of requests in progress.
- Open connections without a token share 2,500 requests or 50 MB a second, and have small send buffers (`AnonymousRateLimit`). With memory limits alone, 2,000 connections that pipelined scrapes still made calls time out.
- Connections without a token displace each other before they displace an operator's.
- An emptied node holds at most 64 requests while it waits for the tokens. The other port discards input after an error without decoding it.

## Cost
With default settings, the new limits allow 84 MiB of direct memory from the budget's slack, and 41 MiB of operators' bodies beside those of calls. Operators get 48 of the 64 large bodies. A connection's first token is hashed twice.

## Tests
`RequestClassTest`
