# Outcomes of refusals, and the cancellation of requests

**Problem.** Behind a proxy that repeats a `POST`, an applied deposit got `NOT_APPLIED` from a second node that refused it.
`proxy.test.ts` showed it. `Hotshard-Peer-Port` let one client guess whether a proxy was present. And after `UNKNOWN`, an application
could only retry, which executes a purchase that its user may have abandoned.

## Outcomes

| Option | Verdict |
|---|---|
| Store every refusal | An overload would become writes, and a node that is cut off can store nothing |
| Always answer `UNKNOWN` | Correct, but a direct caller loses what it can know |
| The sender declares a single delivery | Chosen |

- A refusal's body is built with `UNKNOWN`, and `ApiResponse.resolveOutcome` replaces it. A path that omits that step is safe.
- The rule covers every `POST`, administration included, since a proxy repeats those too. A function that the node knows to be a read keeps `NOT_APPLIED`.
- The clients inferred from three error codes that an error was stored. A quarantine and a front end's check of arguments have the
  same codes and store nothing. Replies now carry `CallError.isFinal`. The shard sets it when it replies, so released results need no conversion.
- A front end's own retries are those of its Java client, whose outcome stays `UNKNOWN` after one unanswered attempt.
- The TypeScript client omits the header after an unknown attempt. A `NOT_APPLIED` then covers all attempts, and no new field is
  needed. Such attempts have their own batches: in a shared one, they would make the refusals of first attempts unknown too.

## Cancellation

It is a retry with `CallFlags.CANCEL`. Only the last step differs: where a retry executes, it stores the error `REQUEST_CANCELLED`.
So relays, moves, spilled results, expiry, backups, home records and the legacy lookup needed no second implementation.

| The original is | The cancellation |
|---|---|
| Delayed or queued | Is stored first, and the original finds it |
| Executed, but uncommitted | Gets its result, after the commit |
| Waiting for a lookup | Attaches to it and sets its flag |
| Parked | Withdraws it, is admitted, and restarts its callers, which find the cancellation in the same batch |

- Setting the flag of a parked original was rejected: the cancellation would wait for a shard that may be down.
- `Loans.releaseRows` requires a woken call, since a group wakes its calls by copying an array. So the withdrawn call counts as
  abandoned, and releases its rows when it wakes. Until then the hold timeout yields them, as for any parked call.
- A stored cancellation matches every fingerprint. Otherwise the comparison would need a constructor that may be quarantined or removed.
  At first it thereby also hid the result that a released version had stored in another home for other arguments. Those arguments now get their own legacy lookup.
- A cancellation has its function's priority, and is refused on a full disk. A higher priority would turn each timeout of an overload into a privileged write.
- A failed cancellation is always `UNKNOWN`. `NOT_APPLIED` would be true of the cancellation, and be read as true of the request.
- HTTP answers a successful cancellation with 200, so that generic clients do not treat it as a failure. Later retries get 409.

The simulator cancels one write in eight, half of them at the instant of the first call.

## Binary values in TypeScript

`Buffer.toJSON` ran before the check for typed arrays, so a `Buffer` became `{"type": "Buffer", ...}`. A `Uint8Array` is now sent in
Base64. Other views are refused, since their bytes and their elements are both plausible meanings.

## Changed tests

- `proxy.test.ts`: the expected failure passes. Its direct clients, and those of `cluster.test.ts`, set `singleDelivery`.
- `units.test.ts`: a `Uint8Array` is sent, not refused.
- `OverloadTest`, `FunctionRoutesTest` and `ApplicationChangeTest` expect `UNKNOWN` for refusals without the header. `OutcomeTest` checks both cases.
- `FunctionRoutesTest` also expects the paths and titles of the cancellations in the OpenAPI document.
