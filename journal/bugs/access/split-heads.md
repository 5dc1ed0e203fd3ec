# Valid clients that connected at once closed each other's connections

**Found by** a model's independent test of tokens and admission.

## How it showed
Of 1,000 new connections whose heads of 2 KB arrived in two segments, 200 ms apart, up to 363 closed without a response. No release has it.

## Cause
A head was charged as input without a token until it was complete, and at 40 times its size, which is the worst case of one-letter headers.

## Fix
`GatedRequestDecoder` charges a head by its bytes and its number of fields, and looks for the token in the fields that have arrived.

## Cost
Heads whose token has yet to arrive still share 14 MiB. By calculation, that is about 2,000 first segments at one moment.

## Tests
`RequestClassTest.servesSplitHeadsWhoseTokenIsInFirstSegment` and `servesSplitHeadsWhoseTokenIsInLastSegment`
