# Bodies of one-byte chunks without a token stalled a node

**Found by** a model's independent test of tokens and admission.

## How it showed
850 connections a second each sent 48 KB of one-byte chunks. Calls on that node's shards took up to 5.9 s. Release 0.4.0 has it.

## Cause
The limit of a body without a token counted bytes, but each chunk costs several objects. After a refusal, the decoder also continued to the end of its buffer.

## Fix
A body of more than 32 chunks or reads needs a token (`BodyLimiter`). A refusal ends the decoding of its connection at once.

## Cost
A request with such a body hashes its token once more.

## Tests
`RequestClassTest.decodesFewChunksWithoutToken`
