# A truncated error message ended in half a character

**Found by** a review of the code, by a model.

**Symptom.** A function's failure, or the quotation of a JSON value, could end in an unpaired surrogate, which UTF-8 cannot represent.

**Cause.** `FunctionRunner` and `RecordReader` truncated at a fixed number of UTF-16 units. No other code truncates users' text.

**Fix.** Both use `LogText.truncateText`, which keeps pairs together.

**Tests.** `FailureMessageTest`, `RecordJsonTest.abbreviatesQuotedTextBetweenCodePoints`.
