# Encoders checked their limits only afterwards

**Found by** a model's independent test of the engine.

**How it showed.** A function returned 20,000 references to one row of 50 KB. Encoding them exhausted the heap and quarantined the function for all callers.

**Cause.** The length was compared with the limit after the encoding, in which no guard runs. Rows, scheduled calls, constructed arguments and logged
stack traces had the same mistake. The row cache copied and measured a whole row before it refused it.

**Fix.** `ByteWriter.limitAppendedBytes` makes the growth of the array throw, so no write that fits gets slower. `RowEncoder` applies it to rows, and discards a
refused value. A list's measure and a stack trace stop early.

**Cost.** Two stores for each result and each uncached put, and one more encoding for a cached row that holds a mutable list; not measured.

**Test.** `OversizedEncodingTest`.
