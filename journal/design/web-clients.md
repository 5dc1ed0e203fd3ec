# The TypeScript client and the web console

The options below were reasoned about, not measured, unless a figure is given.

## 64-bit integers in JavaScript

JSON does not say whether `7` is an `int` or a `long`, and `JSON.parse` rounds above 2^53.

| Option | Verdict |
|---|---|
| `number` when safe, else `bigint` | The type depends on the value, so code fails only on large IDs. Rejected. |
| A generated run-time schema, so that `int` is `number` | Nicer for seat numbers, but the schema can differ from the deployed one, and hand-declared types would need one too. Rejected. |
| Every integer in a result is a `bigint` | Chosen. It needs types only. Jackson writes doubles with a decimal point, so they stay numbers. |

Arguments had two silent failures. A `number` above 2^53 prints as a plausible integer; it is now sent with an exponent,
which the server refuses for an integer field, naming it. `NaN` prints as `null`, which would remove an optional
`maxPriceCents`; it is now sent as a string. Wrong guess: lossless-json's number stringifiers cannot emit a string, so
that case uses a replacer.

## NOT_APPLIED over HTTP

`fetch` reports an abort in the same way before and after the request was sent, so every connection timeout would be
UNKNOWN. `node:http` exposes the socket: an attempt is NOT_APPLIED until its socket connects, or its TLS handshake ends.
The Java client lets a stored INVALID_ARGUMENT or TOO_LARGE settle an earlier unknown attempt. Over HTTP the same codes
also come from the forwarding node's parser, which knows nothing of earlier attempts, so only FUNCTION_FAILED settles one.

## Who aggregates the console's data

| Option | Verdict |
|---|---|
| The page asks every node | 1,000 cross-origin connections per viewer. Rejected. |
| Every node surveys all the time, and keeps history | Quadratic traffic with nobody watching. Rejected. |
| The serving node surveys on demand, and caches | Chosen. The interval grows with the cluster, to cap it at 200 requests/s. The price: charts start empty. |

Rates subtract each replica's counters separately. Subtracting cluster totals would give a negative rate when a node
dies and a spike when it returns, exactly when someone is watching.
