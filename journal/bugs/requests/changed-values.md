# Clients changed values silently

**Found by** independent testing of clients, and a code review, by a model.

## How it showed
Java sent an unpaired surrogate as `?`, so different arguments were equal, and Java and TypeScript derived different
request IDs from such a key. TypeScript sent `-0` as `0` and an invalid `Date` as null. Over HTTP, a rejection constant
named `OK` read as success.

## Cause
`String.getBytes` and the JSON library substitute without an error. The status of a result was a constant's bare name.

## Fix
`Utf8.canEncode` guards the string codec, the JSON reader and `derive`; TypeScript refuses the same keys and the invalid
`Date`, and writes `-0`, whose sign the reader keeps for a double. `Result.formatStatus` names that rejection `REJECTED:OK`.

Refusing such an enum would have been simpler, but a deployed jar that has one must still load. A function that stores
half of a surrogate pair now fails with `INVALID_ARGUMENT`. The row cache's test had used such a string as its uncacheable
value, and now uses a long one.

## Tests
`CodecsTest.refusesUnpairedSurrogate`, `RequestIdTest.derivesNoIdFromAnUnpairedSurrogate`, `RecordJsonTest`
(`keepsTheSignOfZeroOnlyInADouble`, `distinguishesRejectionNamedOkFromSuccess`), and "sends a value exactly or refuses it"
in `units.test.ts`.
