# One call's field name failed all calls of a TypeScript client's batch

**Found by** independent testing of the clients, by a model.

**Symptom.** 35 valid calls failed with `INVALID_ARGUMENT`, because another had an unpaired surrogate in a field name.

**Cause.** Jackson decodes field names while it skips the arguments, so the node refused the batch as malformed JSON.
The client gave that error to every call.

**Fix.** The node reads the envelope from a copy without surrogate escapes, and without limits on names and numbers, so those errors
arise in the call's own parse. Invalid syntax and nesting a thousand deep still refuse a batch. After a 400 or 413 for a whole
batch, the client therefore sends each call singly.

**Cost.** The node copies a batch's body once more. The client makes one more request for each call of such a batch.

**Failed attempt.** Jackson's parser for characters refuses the same field names as its parser for bytes.

**Tests.** `FunctionRoutesTest.failsOnlyCallWhoseArgumentsParserRefuses`, and
`bad-node.test.ts`: "fails only the call that makes a batch invalid".
