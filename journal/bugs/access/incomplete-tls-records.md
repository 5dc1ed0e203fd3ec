# Incomplete TLS records took memory outside the budget

**Found by** a model's independent test of tokens and admission.

## How it showed
7,000 connections that each sent 32 KB of an unfinished handshake grew a node by about 280 MiB. Release 0.4.0 has it.

## Cause
TLS precedes every handler that charged input, and BoringSSL buffers it in native memory.

## Fix
On both ports, `TlsInputMeter` charges the unfinished handshake, and then the incomplete record, to the limit of input without a token. It leaves the pipeline when the connection authenticates.

## Cost
None after authentication. Only the connection limit bounds the fixed state of each TLS connection.

## Tests
`TlsInputLimitTest`
