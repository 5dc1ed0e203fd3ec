# Errors printed secrets, and a caller's text forged log lines

**Found by** independent testing of access rules, by a model.

## How it showed
A token without its quotation marks appeared in the node's log, and one with a line break in the output of `status`. A
function's exception put a caller's line breaks and escape sequences into the log and the operator's terminal. The console
showed that text to the application token. One generated request ID revealed all later ones of its thread.

## Cause
The messages of Jackson and of the JDK quote their input. Only `RateLimitedLog` escaped text, and only line breaks.
`SplittableRandom` can be inverted.

## Fix
A syntax error gives only its position, and a secret with a control character is refused by name. `LogText` escapes
messages and stack traces. The console's snapshot omits the exception text, and `generate` takes its bits from
`UUID.randomUUID`. The security table lists the routes that inject faults.

The first version removed the text from the verdict only; the test found a second copy in the list of shards. Escaping in
`FunctionRunner.formatSafely`, as suggested, would have changed the messages that callers get and that results store.

## Tests
`CallerTextTest`, `ConfigurationTest.printsNoSecretThatWasEditedWrongly`, and `RequestIdTest.generatesIdsThatNoEarlierIdPredicts`.
